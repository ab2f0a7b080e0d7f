#!/usr/bin/env python3
"""Removes each safety rule of rules.txt in turn, and prints how soon the simulation fails.

Run "bin/simulate --build" first. A patched class is compiled into a temporary directory that
precedes the product on the class path, so the checkout is not modified.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "listguard-verification/target/simulation"
CLASS_PATH = f"{BUILD}/test-classes:{BUILD}/classes:{BUILD}/*"


@dataclass
class Rule:
    name: str
    title: str
    patched_sources: dict[str, str]


def read_source(class_name: str) -> str:
    (path,) = (
        path
        for module in ("listguard-server", "listguard-client")
        for path in (ROOT / module / "src/main/java").rglob(f"{class_name}.java")
    )
    return path.read_text()


def apply_patches(rule_name: str, patches: str) -> dict[str, str]:
    sources = {}
    for class_name, old, new in re.findall(r"@ (.+)\n- (.+)\n\+(.*)", patches):
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old)))
        parts = re.split(pattern, sources.get(class_name) or read_source(class_name))
        if len(parts) != 2:
            raise SystemExit(f"{rule_name}: {class_name} has {len(parts) - 1} matches of: {old}")
        sources[class_name] = new.join(parts)
    return sources


def parse_rules(selected_names: list[str]) -> list[Rule]:
    text = Path(__file__).with_name("rules.txt").read_text()
    sections = {
        name: (title, body)
        for name, title, body in re.findall(r"^\[(.+?)\] (.+)\n((?:.+\n)+)", text, re.M)
    }
    rules = {}
    for name in selected_names or sections:
        title, body = sections[name]
        rules[name] = Rule(name, title, apply_patches(name, body))
        for partner in re.findall(r"^= (.+)", body, re.M):
            pair = " + ".join(sorted((name, partner)))
            rules[pair] = Rule(pair, "Both rules", apply_patches(pair, body + sections[partner][1]))
    return list(rules.values())


def run_without_rule(rule: Rule, seeds: range) -> str:
    """Returns the rule's row of the Markdown table."""
    with tempfile.TemporaryDirectory() as directory:
        for class_name, source in rule.patched_sources.items():
            Path(directory, f"{class_name}.java").write_text(source)
        subprocess.run(
            ["javac", "-J-XX:TieredStopAtLevel=1", "-proc:none", "-cp", CLASS_PATH]
            + ["-d", directory, *Path(directory).glob("*.java")],
            check=True,
        )
        run = subprocess.run(
            ["timeout", str(60 + 3 * len(seeds))]
            + ["java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError"]
            + ["-XX:TieredStopAtLevel=1"]
            + ["-Dorg.slf4j.simpleLogger.log.io.listguard=off", "-cp", f"{directory}:{CLASS_PATH}"]
            + ["io.listguard.verification.simulation.SimulationRunner"]
            + ["--threads=1", "--max-failures=1", f"--step={seeds.step}"]
            + [str(seeds.start), str(len(seeds))],
            capture_output=True,
            text=True,
        )
    if failure := re.search(r"Seed (\d+) failed: (\w+).{0,300}", run.stdout):
        # Shows whether the seed failed for the reason that the rule exists.
        print(f"{rule.name}: {failure[0]}", file=sys.stderr)
        result = f"{seeds.index(int(failure[1])) + 1} | `{failure[2]}`"
    elif run.returncode == 0:
        result = f"over {len(seeds)} | none"
    elif run.returncode == 124:
        result = "unknown | the run hangs"
    else:
        result = f"unknown | exit code {run.returncode}: {(run.stderr + run.stdout)[:100]!r}"
    return f"| `{rule.name}` | {rule.title} | {result} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", help="names in rules.txt; by default all")
    parser.add_argument("--seeds", type=int, default=1000, help="the most seeds for one rule")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--step", type=int, default=1, help="3 runs only seeds of one kind")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="concurrent rules")
    arguments = parser.parse_args()
    # A row proves nothing unless the unpatched code passes the same seeds.
    rules = [Rule("control", "Nothing", {"Pruner": read_source("Pruner")})]
    rules += parse_rules(arguments.rules)
    print("| name | removed rule | seeds | violation |\n| --- | --- | --- | --- |")
    first_seed, step = arguments.first_seed, arguments.step
    seeds = range(first_seed, first_seed + step * arguments.seeds, step)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        rows = [executor.submit(run_without_rule, rule, seeds) for rule in rules]
        for row in as_completed(rows):
            print(row.result(), flush=True)


if __name__ == "__main__":
    main()
