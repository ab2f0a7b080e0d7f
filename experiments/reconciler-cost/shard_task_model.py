#!/usr/bin/env python3
"""Explores every interleaving of creates with two nodes that walk their directory (journal/281).

The invariant: every file is handled, or a shard task exists, or a walk has yet to reach it.
Each variant removes one rule, and must violate it.
"""

from typing import Iterator, NamedTuple

NAMES = (1, 2, 3)
MAX_TOKEN = 7


class Walk(NamedTuple):
    token: int
    has_taken_tasks: bool = False
    cursor: int = 0


class Node(NamedTuple):
    step: str = "idle"
    walk: Walk | None = None
    sees_file: bool = False


class State(NamedTuple):
    files: frozenset[int] = frozenset()
    handled: frozenset[int] = frozenset()
    has_task: bool = False
    # The task's delete has committed, and its partition has not applied it.
    has_pending_delete: bool = False
    walk: Walk | None = None
    next_token: int = 0
    nodes: tuple[Node, Node] = (Node(), Node())


def write_walk(state: State, has_taken_tasks: bool) -> State:
    walk = Walk(state.next_token, has_taken_tasks)
    return state._replace(walk=walk, next_token=state.next_token + 1)


def resolve_delete(state: State) -> State:
    has_task = state.has_task and not state.has_pending_delete
    return state._replace(has_task=has_task, has_pending_delete=False)


def run_step(state: State, node: Node, removed_rule: str) -> tuple[State, Node]:
    walk = node.walk
    if node.step == "idle":
        return state, Node("read_tasks", state.walk) if state.walk else node
    if node.step == "read_tasks":
        if walk.cursor > 0 or (walk.has_taken_tasks and removed_rule == "second read"):
            return state, Node("scan", walk)
        state = resolve_delete(state)
        return state, Node("take" if state.has_task and not walk.has_taken_tasks else "scan", walk)
    if node.step == "scan":
        return state, Node("advance", walk, walk.cursor + 1 in state.files)
    if node.step == "advance" and node.sees_file:
        state = state._replace(handled=state.handled | {walk.cursor + 1})
    if state.walk != walk and not (node.step == "advance" and removed_rule == "cursor condition"):
        return state, Node()
    if node.step == "take":
        state = state._replace(has_pending_delete=True)
        return state if removed_rule == "rewrite" else write_walk(state, True), Node()
    advanced = walk._replace(cursor=walk.cursor + 1)
    return state._replace(walk=advanced if advanced.cursor < max(NAMES) else None), Node()


def list_successors(state: State, removed_rule: str) -> Iterator[State]:
    for name in set(NAMES) - state.files:
        yield state._replace(files=state.files | {name}, has_task=True)
    yield resolve_delete(state)
    # A rename, or a shard task that is due.
    yield write_walk(state, False)
    for index, node in enumerate(state.nodes):
        # The node continues or crashes.
        for successor, stepped in (run_step(state, node, removed_rule), (state, Node())):
            nodes = sorted((stepped, state.nodes[1 - index]), key=repr)
            yield successor._replace(nodes=tuple(nodes))


def check_variant(removed_rule: str) -> str:
    visited, frontier = {State()}, [State()]
    for state in frontier:
        for name in state.files - state.handled:
            if not resolve_delete(state).has_task and not (state.walk and state.walk.cursor < name):
                return f"file {name} is lost in {state}"
        for successor in list_successors(state, removed_rule):
            if successor.next_token <= MAX_TOKEN and successor not in visited:
                visited.add(successor)
                frontier.append(successor)
    return f"the invariant holds in {len(visited)} states"


if __name__ == "__main__":
    for rule in ("nothing", "rewrite", "second read", "cursor condition"):
        print(f"Without {rule}: {check_variant(rule)}")
