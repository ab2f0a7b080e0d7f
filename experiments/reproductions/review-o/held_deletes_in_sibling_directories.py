"""The files of many sibling directories are deleted in batches, so that their releases share rows. Some keys are then written again.

No deleted key may be listed at any time, and the bucket must converge to the model.
"""
import random

from support import *

TREES = ("shared", "adopted", "created")


def run_case():
    with Cluster(node_count=1, max_lag="4s", settings={**FAST_RESTORE_SETTINGS, "simulator.lag-mode": "worst-case"}) as cluster:
        generator, expected = random.Random(1), {}
        for tree in TREES:
            for key in (f"{tree}/p{directory}/f{file}" for directory in range(12) for file in range(3)):
                (cluster.gateway if tree == "created" else cluster.store).put_object(key, b"old")
                expected[key] = "old"
        cluster.run_command("adopt", "/adopted")
        cluster.run_command("await-converged", "/")
        results = []
        for round_number in range(8):
            for tree in TREES:
                keys = sorted(key for key in expected if key.startswith(tree))
                keys = generator.sample(keys, len(keys) // 2)
                body = "<Delete>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>"
                response = cluster.gateway.send_request("POST", "", body.encode(), query={"delete": ""})
                if response.status != 200 or b"<Error>" in response.body:
                    raise SetupError(f"DeleteObjects returned {response.status}: {response.body!r}")
                for key in keys:
                    del expected[key]
                time.sleep(generator.choice([0, 0.3, 1]))
                for key in generator.sample(keys, len(keys) * 3 // 4):
                    expected[key] = f"round {round_number}"
                    cluster.gateway.put_object(key, expected[key].encode())
            results.append(check_result(f"differences in round {round_number}", set(), read_files(cluster, "").items() ^ expected.items()))
        cluster.run_command("await-converged", "/")
        stored = {key: cluster.store.send_request("GET", key).body.decode()
                  for tree in TREES for key in cluster.store.list_keys(tree) if not key.endswith("/")}
        results.append(check_result("differences in the bucket", set(), stored.items() ^ expected.items()))
        return check_result("differences at the end", set(), read_files(cluster, "").items() ^ expected.items()) and all(results)


run_scenario(run_case)
