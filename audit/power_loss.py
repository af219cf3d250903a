"""Loads a devnet until its machine loses power. Run it again after each loss."""

import argparse
import sys
import threading
import time
from pathlib import Path

from clients import History
from devnet import parse_outputs
from mixed_load import send_mixed_load
from phases import check_convergence
from record import Record
from run import report_violations, start_devnet

BATCH_SIZE = 30
PADDING_BYTES = 256


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the surge executable")
    parser.add_argument("devnet_directory", type=Path, help="on the disk that loses power")
    parser.add_argument("output_directory", type=Path, help="on a disk that keeps every write")
    parser.add_argument("--check", action="store_true", help="send no load, and check the record")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(exist_ok=True)
    history = History(arguments.output_directory / f"history-{time.time():.0f}.jsonl.gz")
    binary, options = arguments.binary.resolve(), ["--link-mbit-s", "10"]
    with history.file, start_devnet(binary, arguments.devnet_directory, options) as (nodes, faucet):
        check_convergence(history, nodes)
        if arguments.check:
            Record(history, nodes, arguments.output_directory).check_promises()
        else:
            funds = parse_outputs(nodes[0].send_request(faucet.outputs_path)[1])
            with send_mixed_load(history, nodes, faucet, funds[0]) as traders:
                for trader in traders:
                    trader.batch_size, trader.padding_bytes = BATCH_SIZE, PADDING_BYTES
                print("Ready for a power loss", flush=True)
                threading.Event().wait()
    return report_violations(history)


if __name__ == "__main__":
    sys.exit(main())
