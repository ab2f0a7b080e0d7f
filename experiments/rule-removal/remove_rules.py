#!/usr/bin/env python3
"""Removes each safety rule in turn, and prints how soon the simulation fails.

The rules are in every *.txt file of this directory, in the format that rules.txt describes.
Except for --check, run "bin/simulate --build" first.
A patched class is compiled into a temporary directory that precedes the product on the class path,
so the checkout is not modified.
"""

import argparse
import functools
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


@dataclass
class Section:
    title: str
    body: str


class RuleError(Exception):
    """A rule is malformed, or does not match the product's sources."""


@functools.cache
def list_source_paths() -> list[Path]:
    return [
        path
        for module in ROOT.glob("listguard-*")
        for path in (module / "src/main/java").rglob("*.java")
    ]


def read_source(class_name: str) -> str:
    """class_name is a simple name, or is qualified by the last segments of its package."""
    suffix = f"/{class_name.replace('.', '/')}.java"
    paths = [str(path) for path in list_source_paths() if str(path).endswith(suffix)]
    if len(paths) != 1:
        raise RuleError(f"{len(paths)} classes are named {class_name}: {paths}")
    return Path(paths[0]).read_text()


def apply_patches(body: str) -> dict[str, str]:
    patches = re.findall(r"^@ (.+)\n- (.+)\n\+(.*)", body, re.M)
    if not patches or len(patches) != len(re.findall(r"^@", body, re.M)):
        raise RuleError("expected patches of three lines each, which start with @, - and +")
    sources: dict[str, str] = {}
    for class_name, old, new in patches:
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old)))
        parts = re.split(pattern, sources.get(class_name) or read_source(class_name))
        if len(parts) != 2:
            raise RuleError(f"{class_name} has {len(parts) - 1} matches of: {old}")
        sources[class_name] = new.join(parts)
    return sources


def read_sections() -> dict[str, Section]:
    sections: dict[str, Section] = {}
    for path in sorted(Path(__file__).parent.glob("*.txt")):
        text = path.read_text() + "\n"
        for name, title, body in re.findall(r"^\[(.+?)\] (.+)\n((?:[^[\n].*\n)*)", text, re.M):
            if name in sections:
                raise SystemExit(f"{path.name}: the rule name {name} is already in use")
            sections[name] = Section(title, body)
    return sections


def parse_rules(selected_names: list[str]) -> list[Rule]:
    """Exits with a list of all rules that do not apply, if there is one."""
    sections = read_sections()
    rules: dict[str, Rule] = {}
    errors = []
    for name in selected_names or sections:
        try:
            section = sections[name]
            rules[name] = Rule(name, section.title, apply_patches(section.body))
            for partner in re.findall(r"^= (.+)", section.body, re.M):
                pair = " + ".join(sorted((name, partner)))
                sources = apply_patches(section.body + sections[partner].body)
                rules[pair] = Rule(pair, "Both rules", sources)
        except KeyError as error:
            errors.append(f"{name}: no rule is named {error}")
        except RuleError as error:
            errors.append(f"{name}: {error}")
    if errors:
        raise SystemExit("\n".join(errors))
    return list(rules.values())


def run_without_rule(rule: Rule, seeds: range) -> str:
    """Returns the rule's row of the Markdown table."""
    with tempfile.TemporaryDirectory() as directory:
        for class_name, source in rule.patched_sources.items():
            Path(directory, f"{class_name.split('.')[-1]}.java").write_text(source)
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
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", help="rule names; by default all")
    parser.add_argument("--check", action="store_true", help="only check that the patches apply")
    parser.add_argument("--seeds", type=int, default=1000, help="the most seeds for one rule")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--step", type=int, default=1, help="3 runs only seeds of one kind")
    parser.add_argument("--jobs", type=int, default=core_count, help="concurrent rules")
    arguments = parser.parse_args()
    rules = parse_rules(arguments.rules)
    if arguments.check:
        print(f"The patches of {len(rules)} rules and pairs apply.")
        return
    # A row proves nothing unless the unpatched code passes the same seeds.
    control_sources = {name: read_source(name) for name in rules[0].patched_sources}
    rules.insert(0, Rule("control", "Nothing", control_sources))
    print("| name | removed rule | seeds | violation |\n| --- | --- | --- | --- |")
    first_seed, step = arguments.first_seed, arguments.step
    seeds = range(first_seed, first_seed + step * arguments.seeds, step)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        rows = [executor.submit(run_without_rule, rule, seeds) for rule in rules]
        for row in as_completed(rows):
            print(row.result(), flush=True)


if __name__ == "__main__":
    main()
