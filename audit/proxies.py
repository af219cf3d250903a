"""Checks `trusted_proxies`: each client has its own rate limit, and no header evades or steals one.

Requests come from several loopback addresses, with the headers that proxies and clients would send.
"""

import http.client
import json
import signal
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import closing

from clients import History
from devnet import Node, wait_until
from phases import CONVERGENCE_TIMEOUT_S
from record_release import stop_node
from run import create_parser, report_violations, start_devnet

BURST = 10
REQUEST_COUNT = 4 * BURST
REQUESTS_PER_S = 1
TOKEN = "the token of the proxy audit"
PROXY, INNER_PROXY = "127.0.0.2", "127.1.2.3"
API_TABLE = f"""[api]
trusted_proxies = ["{PROXY}", "127.1.0.0/16"]
anonymous_rate_limit = {{ requests_per_s = {REQUESTS_PER_S}, burst = {BURST} }}
tokens = [{{ secret = "{TOKEN}" }}]"""
OPERATOR_PATHS = ("/metrics", "/v1/peers", "/v1/activity")
OGMIOS_QUERY = json.dumps({"jsonrpc": "2.0", "method": "queryNetwork/tip"})

Headers = Sequence[tuple[str, str]]


def forward_for(*values: str) -> Headers:
    return [("X-Forwarded-For", value) for value in values]


# The headers of request `n` from the trusted proxy. All requests of one entry are one client's.
SINGLE_CLIENT_HEADERS: dict[str, Callable[[int], Headers]] = {
    "one address": lambda n: forward_for("192.0.2.1"),
    "a forged first entry": lambda n: forward_for(f"198.51.100.{n}, 192.0.2.2"),
    "a forged first header": lambda n: forward_for(f"198.51.100.{n}", "192.0.2.3"),
    "a forged proxy": lambda n: forward_for(f"198.51.100.{n}, {PROXY}, 192.0.2.4"),
    "two proxies": lambda n: forward_for(f"198.51.100.{n}, 192.0.2.5, {INNER_PROXY}"),
    "an invalid first entry": lambda n: forward_for(f"é{n}, 192.0.2.6"),
    "one /64": lambda n: forward_for(f"2001:db8:0:1::{n + 1:x}"),
    "IPv4 in IPv6": lambda n: forward_for(["::ffff:192.0.2.7", "192.0.2.7"][n % 2]),
    "another IPv4 in IPv6": lambda n: forward_for("::ffff:192.0.2.8"),
    "other headers": lambda n: [
        *forward_for("192.0.2.9"),
        ("X-Real-IP", f"198.51.100.{n}"),
        ("Forwarded", f"for=198.51.100.{n}"),
    ],
    "unknown tokens": lambda n: [*forward_for("192.0.2.10"), ("project_id", f"{n:020}")],
}


class Drill:
    def __init__(self, history: History, node: Node) -> None:
        self.history, self.node = history, node

    def send_request(self, source: str, headers: Headers, path: str, body: str = "") -> int:
        connection = http.client.HTTPConnection(self.node.address, None, 10, (source, 0))
        with closing(connection):
            connection.putrequest("POST" if body else "GET", path)
            content_headers = [("Content-Type", "application/json"), ("Content-Length", len(body))]
            for name, value in [*headers, *content_headers]:
                connection.putheader(name, str(value))
            connection.endheaders(body.encode())
            code = connection.getresponse().status
        self.history.write_event(self.node, path, [source, headers, code])
        self.history.answer_counts[code] += 1
        return code

    def check_limit(
        self,
        name: str,
        source: str,
        create_headers: Callable[[int], Headers],
        path: str = "/v1/status",
        body: str = "",
    ) -> None:
        """A new client must get its whole burst, and then only its rate."""
        start_time = time.monotonic()
        codes = [
            self.send_request(source, create_headers(index), path, body)
            for index in range(REQUEST_COUNT)
        ]
        max_count = BURST + 1 + REQUESTS_PER_S * (time.monotonic() - start_time)
        check_claim = self.history.check_claim
        check_claim(codes[:BURST] == [200] * BURST, f"a client has its own limit: {name}", codes)
        is_limited = codes.count(200) <= max_count and set(codes) == {200, 429}
        check_claim(is_limited, f"a client has one limit: {name}", codes)

    def check_limits(self) -> None:
        for name, create_headers in SINGLE_CLIENT_HEADERS.items():
            self.check_limit(name, PROXY, create_headers)
        self.check_limit("a network of proxies", INNER_PROXY, lambda n: forward_for("192.0.2.20"))
        self.check_limit("Ogmios", PROXY, lambda n: forward_for("192.0.2.21"), "/", OGMIOS_QUERY)
        self.check_limit("an untrusted sender", "127.0.0.3", lambda n: forward_for(f"192.0.2.{n}"))
        self.check_limit("a thief", "127.0.0.4", lambda n: forward_for("192.0.2.100"))
        self.check_limit("its victim", PROXY, lambda n: forward_for("192.0.2.100"))
        headers = [*forward_for("192.0.2.100"), ("project_id", TOKEN)]
        codes = {self.send_request(PROXY, headers, "/v1/status") for _ in range(REQUEST_COUNT)}
        self.history.check_claim(codes == {200}, "a token has its own limit", codes)
        for value in ("", "198.51.100.1, unknown"):
            code = self.send_request(PROXY, forward_for(value), "/metrics")
            self.history.check_claim(code == 400, "a proxy must name an address", (value, code))

    def check_operator_routes(self) -> None:
        """The last header claims that the client is local."""
        header_lists = [
            forward_for("192.0.2.200"),
            [("X-Real-IP", "192.0.2.200")],
            [("Forwarded", "for=192.0.2.200")],
            forward_for("127.0.0.1"),
        ]
        for index, headers in enumerate(header_lists):
            for source in (f"127.1.9.{index + 1}", f"127.0.9.{index + 1}"):
                codes = [self.send_request(source, headers, path) for path in OPERATOR_PATHS]
                evidence = (source, headers, codes)
                self.history.check_claim(set(codes) == {403}, "a proxy hides the node", evidence)

    def check_reload(self) -> None:
        config_file = self.node.config_file
        config_file.write_text(config_file.read_text().replace("127.1.0.0/16", "127.2.0.0/16"))
        self.node.send_signal(signal.SIGHUP)
        time.sleep(2)
        self.check_limit("a removed proxy", "127.1.0.9", lambda n: forward_for(f"203.0.113.{n}"))
        self.check_limit("an added proxy", "127.2.0.9", lambda n: forward_for("203.0.113.100"))
        self.check_limit("its second client", "127.2.0.9", lambda n: forward_for("203.0.113.101"))


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    binary, directory = arguments.binary.resolve(), arguments.output_directory
    directory.mkdir()
    history, options = (
        History(directory / "history.jsonl.gz"),
        [f"--first-port={arguments.first_port}"],
    )
    with history.file, start_devnet(binary, directory / "devnet", options, 1) as ((node,), _):
        stop_node(node)
        node.config_file.write_text(node.config_file.read_text().replace("[api]", API_TABLE))
        node.start_process()
        wait_until(lambda: node.send_request("/ready")[0] == 200, CONVERGENCE_TIMEOUT_S)
        drill = Drill(history, node)
        drill.check_limits()
        drill.check_operator_routes()
        drill.check_reload()
    return report_violations(history)


if __name__ == "__main__":
    sys.exit(main())
