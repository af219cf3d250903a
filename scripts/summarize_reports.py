"""Prints Markdown tables of every report.json under a directory. See docs/testing.md."""

import argparse
import json
import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

SEED_SUFFIX = re.compile(r"[-_./]seed-?\d+$")


@dataclass(frozen=True)
class Column:
    title: str
    # The keys that lead to the figure in a report, joined by dots.
    path: str
    number_format: str
    # Reduces the figures of several seeds to the worst. Without it, a cell lists them all.
    select_worst: Callable[[list[float]], float] | None = None
    # The text of a null figure.
    null_text: str = "miss"

    def get_figure(self, report: Report) -> float | None:
        *parent_keys, key = self.path.split(".")
        for parent_key in parent_keys:
            report = report.get(parent_key, {})
        return report.get(key)

    def format_cell(self, reports: list[Report]) -> str:
        figures = [self.get_figure(report) for report in reports]
        if self.select_worst:
            known = [figure for figure in figures if figure is not None]
            figures = [self.select_worst(known) if known == figures else None]
        return ", ".join(
            self.null_text if figure is None else format(figure, self.number_format)
            for figure in figures
        )


COLUMNS = [
    Column("Nodes", "node_count", ",d", min),
    Column("Seeds", "seed", "d"),
    Column("p50, s", "latency_s.p50", ".1f"),
    Column("p99, s", "latency_s.p99", ".1f"),
    Column("Confirmed p99, s", "confirmation_latency_s.p99", ".0f", max, ""),
    Column("Refused", "refused_count", ",d", max),
    Column("Expired", "expired_count", ",d", max),
    Column("Landed, tx/s", "landed_tx_per_s", ",.0f", min),
    Column("Δ, s", "delta_s.p95", ".2f", max, ""),
    Column("Δ max, s", "delta_s.max", ".2f", max, ""),
    Column("Lag p99, s", "execution_lag_s.p99", ".2f", max, ""),
    Column("Empty from lag", "lag_empty_block_fraction", ".1%", max, ""),
    Column("Orphans", "orphaned_block_fraction", ".1%", max, ""),
    Column("Converged, s", "max_convergence_s", ".1f", max, ""),
    Column("Wire", "wire_bytes_per_payload_byte", ".2f", max, ""),
    Column("Cores", "cpu_cores_per_node", ".2f", max, ""),
    Column("MiB", "peak_rss_mib", ".0f", max, ""),
    Column("Host CPU", "host_cpu_fraction", ".0%", max, ""),
]


def read_reports(directory: Path) -> dict[str, dict[str, list[Report]]]:
    """Returns the reports by mode, and then by the name of their directory without its seed."""
    reports: dict[str, dict[str, list[Report]]] = defaultdict(lambda: defaultdict(list))
    for path in sorted(directory.rglob("report.json")):
        report = json.loads(path.read_text(encoding="utf-8"))
        mode = "Processes" if report["mode"] == "processes" else "Simulated"
        name = SEED_SUFFIX.sub("", path.parent.relative_to(directory).as_posix())
        reports[mode][name].append(report)
    return reports


def format_table(rows: list[list[str]]) -> str:
    """Formats a header and its rows, without the columns that are empty in every row."""
    columns = [column for column in zip(*rows, strict=True) if any(column[1:])]
    lines = [f"| {' | '.join(cells)} |" for cells in zip(*columns, strict=True)]
    lines.insert(1, "|---|" + "---:|" * (len(columns) - 1))
    return "\n".join(lines)


def describe_failures(reports: list[Report]) -> str:
    promises = {violation["promise"] for report in reports for violation in report["violations"]}
    misses = " ".join(miss for report in reports for miss in report["missed_expectations"])
    keys = set(re.findall(r"\b(?:min|max)_\w+", misses))
    return ", ".join(f"**`{name}`**" for name in sorted(promises | keys))


def format_figures(reports_by_name: dict[str, list[Report]]) -> str:
    rows = [["Name", *(column.title for column in COLUMNS), "Missed"]]
    for name, reports in reports_by_name.items():
        cells = [column.format_cell(reports) for column in COLUMNS]
        rows.append([f"`{name}`", *cells, describe_failures(reports)])
    return format_table(rows)


def format_stages(reports_by_name: dict[str, list[Report]]) -> str:
    rows: list[list[str]] = []
    for name, reports in reports_by_name.items():
        runs = [report["stages"] for report in reports if report.get("stages")]
        if runs:
            rows = rows or [["Mean (floor), s", *(stage["name"] for stage in runs[0])]]
            cells = [
                f"{sum(run['mean_s'] for run in stage) / len(stage):.2f} ({stage[0]['floor_s']:.2f})"
                for stage in zip(*runs, strict=True)
            ]
            rows.append([f"`{name}`", *cells])
    return format_table(rows) if rows else "No transaction landed in an endorser block."


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds one output directory per run")
    parser.add_argument("--stages", action="store_true", help="print the wait by stage instead")
    arguments = parser.parse_args()
    reports = read_reports(arguments.directory)
    if not reports:
        parser.error(f"directory {arguments.directory} contains no report.json")
    format_reports = format_stages if arguments.stages else format_figures
    for mode, reports_by_name in reports.items():
        print(f"### {mode}\n\n{format_reports(reports_by_name)}\n")


if __name__ == "__main__":
    main()
