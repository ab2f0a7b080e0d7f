#!/usr/bin/env python3
"""Prints the effect on the index's cores of each knob of random-knobs.patch, by least squares.

Usage: knob_effects.py LOG...
Each phase is compared with the one before it, which removes the reconciler's bursts.
"""
import collections
import math
import sys

KNOB_NAMES = ("gather-workers slow-change-poll audit-round one-batch-thread gather-syncs late-apply slow-forwarding"
              " peer-poll slow-rounds slow-client-poll gather-commits bulk-poll control-poll").split()
PHASE_NANOS = 5e8
MIN_PRINTED_CORES = 0.012


def fit_effects(signs: list[list[int]], values: list[float]) -> tuple[list[float], float]:
    """Returns the coefficient of each knob, and their standard error."""
    residuals, effects = list(values), [0.0] * len(KNOB_NAMES)
    for knob in list(range(len(KNOB_NAMES))) * 20:
        column = [row[knob] for row in signs]
        step = sum(sign * residual for sign, residual in zip(column, residuals)) / sum(map(abs, column))
        effects[knob] += step
        residuals = [residual - step * sign for sign, residual in zip(column, residuals)]
    return effects, math.sqrt(2 * sum(residual ** 2 for residual in residuals)) / len(values)


def main() -> None:
    masks: dict[int, int] = {}
    cores: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for path in sys.argv[1:]:
        for phase, mask, *pools in map(str.split, open(path)):
            masks[int(phase)] = int(mask)
            for pool, nanos in (entry.split("=") for entry in pools):
                for name in (pool[:8], "all"):
                    cores[int(phase)][name] += int(nanos) / PHASE_NANOS
    phases = [phase for phase in masks if all(phase + offset in masks for offset in (-2, -1, 1))]
    signs = [[(masks[phase] >> knob & 1) - (masks[phase - 1] >> knob & 1) for knob in range(len(KNOB_NAMES))]
             for phase in phases]
    means = {pool: sum(cores[phase][pool] for phase in phases) / len(phases) for pool in cores[phases[0]]}
    fits = {pool: fit_effects(signs, [cores[phase][pool] - cores[phase - 1][pool] for phase in phases])
            for pool, mean in means.items() if mean > 0.04}
    print(len(phases), "phases:", " ".join(f"{pool} {means[pool]:.2f}~{error:.2f}" for pool, (_, error) in fits.items()))
    for knob, name in enumerate(KNOB_NAMES):
        print(name, " ".join(f"{pool} {effects[knob]:+.2f}" for pool, (effects, error) in fits.items()
                             if pool == "all" or abs(effects[knob]) > max(MIN_PRINTED_CORES, 2.5 * error)))


main()
