"""Runs a scenario on local processes with the checker, and prints what each node spends per transaction.

It reads /proc, so it measures every release in the same way. The nodes' data is in TMPDIR.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

STARTUP_S = 8
LOAD_START_S = 15
REGION_COUNT = 3
REPORT_KEYS = [
    "violations",
    "submitted_count",
    "landed_count",
    "refused_count",
    "landed_tx_per_s",
    "latency_s",
    "order_to_settlement_s",
    "is_generator_limited",
    "peak_rss_mib",
]


@dataclass(frozen=True)
class Counters:
    cpu_s: float
    # Omits the threads that have ended.
    cpu_us_by_thread: Counter[str]
    written_bytes: int
    admitted_count: float


def read_cpu_s(directory: Path) -> float:
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_counters(pid: int, port: int) -> Counters:
    directory = Path("/proc", str(pid))
    cpu_us_by_thread: Counter[str] = Counter()
    for task in (directory / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = "main" if task.name == str(pid) else (task / "comm").read_text().strip()
            cpu_us_by_thread[name] += round(1e6 * read_cpu_s(task))
    cpu_s = read_cpu_s(directory)
    (written,) = re.findall(r"\nwrite_bytes: (\d+)", (directory / "io").read_text())
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=30) as response:
        (admitted,) = re.findall(r"\nsurge_mempool_admitted_total (\S+)", response.read().decode())
    return Counters(cpu_s, cpu_us_by_thread, int(written), float(admitted))


def print_costs(initial: list[Counters], final: list[Counters], duration_s: float) -> None:
    pairs = list(zip(initial, final, strict=True))
    transaction_count = sum(new.admitted_count - old.admitted_count for old, new in pairs)
    if not transaction_count:
        raise SystemExit("no node admitted a transaction between --start-s and --end-s")
    print(f"{transaction_count / duration_s:.0f} admitted tx/s. Per transaction of the network:")
    for index, (old, new) in enumerate(pairs):
        cpu_s = new.cpu_s - old.cpu_s
        threads = ", ".join(
            f"{name} {thread_us / transaction_count:.1f}"
            for name, thread_us in (new.cpu_us_by_thread - old.cpu_us_by_thread).most_common(6)
        )
        print(
            f"node {index}: {1e6 * cpu_s / transaction_count:.1f} µs ({threads}), "
            f"{(new.written_bytes - old.written_bytes) / transaction_count:.0f} B written; "
            f"admits {(new.admitted_count - old.admitted_count) / duration_s:.0f} tx/s, "
            f"uses {cpu_s / duration_s:.2f} cores",
            flush=True,
        )


def start_process(
    stack: ExitStack, cores: str, command: list[str], log_file: Path
) -> subprocess.Popen[bytes]:
    """Starts `command` on `cores`. Closing `stack` kills it."""
    with log_file.open("w") as log:
        process = subprocess.Popen(["taskset", "-c", cores, *command], stdout=log, stderr=log)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def parse_arguments() -> argparse.Namespace:
    all_cores = ",".join(map(str, os.sched_getaffinity(0)))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("scenario", type=Path)
    parser.add_argument(
        "--output-dir", type=Path, default="surge-report", help="receives the report and the logs"
    )
    parser.add_argument(
        "--start-s", type=float, default=180, help="second of the load at which measuring starts"
    )
    parser.add_argument("--end-s", type=float, default=360)
    parser.add_argument(
        "--node-cores", nargs="+", default=[all_cores], help="such as 0-3 4-7, assigned in turn"
    )
    parser.add_argument("--generator-cores", default=all_cores)
    parser.add_argument("--first-port", type=int, default=10001)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    node_count = tomllib.loads(arguments.scenario.read_text(encoding="utf-8"))["network"][
        "node_count"
    ]
    ports = range(arguments.first_port, arguments.first_port + node_count)
    output_directory = arguments.output_dir
    output_directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        rows = (f"127.0.0.1,{index % REGION_COUNT},{port}\n" for index, port in enumerate(ports))
        Path(directory, "hosts.csv").write_text("address,region,first_port\n" + "".join(rows))
        start_time_s = int(time.time()) + STARTUP_S
        options = [
            str(arguments.scenario),
            "--hosts",
            f"{directory}/hosts.csv",
            "--start-time",
            str(start_time_s),
        ]
        command = [
            arguments.binary,
            "hosts",
            "genesis",
            *options,
            "--dir",
            f"{directory}/nodes",
            "--emulate-links",
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        nodes = [
            start_process(
                stack,
                arguments.node_cores[index % len(arguments.node_cores)],
                [
                    arguments.binary,
                    "node",
                    "--config",
                    f"{directory}/nodes/node-{index}/config.toml",
                ],
                output_directory / f"node-{index}.log",
            )
            for index in range(node_count)
        ]
        command = [
            arguments.binary,
            "hosts",
            "bench",
            *options,
            "--output-dir",
            str(output_directory),
        ]
        generator = start_process(
            stack, arguments.generator_cores, command, output_directory / "generator.log"
        )
        samples = []
        for elapsed_s in (arguments.start_s, arguments.end_s):
            time.sleep(max(0, start_time_s + LOAD_START_S + elapsed_s - time.time()))
            samples.append(
                [read_counters(node.pid, port) for node, port in zip(nodes, ports, strict=True)]
            )
        print_costs(samples[0], samples[1], arguments.end_s - arguments.start_s)
        generator.wait()
    report = json.loads((output_directory / "report.json").read_text(encoding="utf-8"))
    for key in REPORT_KEYS:
        print(f"{key}: {report[key]}")
    return generator.returncode


if __name__ == "__main__":
    raise SystemExit(main())
