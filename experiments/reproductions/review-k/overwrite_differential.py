"""Compares overwrites on listguard:// with the same overwrites on a local directory."""
import os
import re
from pyspark.sql import Observation, functions
from library.spark import ROOT_URI, create_session

spark = create_session()
IS_HIVE = os.environ.get("CATALOG") == "hive"
FORMAT = os.environ.get("FORMAT", "parquet")
ROOTS = {"guarded": ROOT_URI, "plain": "file://" + os.environ["WORK_DIRECTORY"] + "/plain"}
for database, root in ROOTS.items():
    spark.sql(f"CREATE DATABASE {database} LOCATION '{root}/db'")
spark.conf.set("hive.exec.dynamic.partition.mode", "nonstrict")


def create_rows(start, partition="'a'"):
    return spark.range(start, start + 2, 1, 1).selectExpr("id", f"{partition} AS Day")


def create_writer(rows):
    return rows.write.format(FORMAT).mode("overwrite")


def read_rows(table):
    return sorted(str(tuple(row))[:40] for row in spark.table(table).collect())


def overwrite_special_partitions(table, path):
    create_writer(create_rows(0)).partitionBy("Day").saveAsTable(table)
    create_writer(create_rows(2, "'a b:c%d/e#?'").union(create_rows(4, "CAST(NULL AS STRING)"))).partitionBy("Day").saveAsTable(table)
    yield read_rows(table)
    create_rows(6, "'a b:c%d/e#?'").write.insertInto(table)


def overwrite_external(table, path):
    create_writer(create_rows(0)).option("path", path).saveAsTable(table)
    create_writer(create_rows(2)).option("path", path).saveAsTable(table)
    yield read_rows(table)
    create_writer(create_rows(4)).option("path", path + "/").partitionBy("Day").saveAsTable(table)
    yield read_rows(table)
    create_writer(create_rows(6, "'b'")).option("path", path).option("partitionOverwriteMode", "dynamic").partitionBy("Day").saveAsTable(table)
    yield read_rows(table)
    create_rows(8).write.insertInto(table)


def overwrite_cached(table, path):
    create_writer(create_rows(0)).saveAsTable(table)
    spark.sql(f"CREATE VIEW {table}_view AS SELECT * FROM {table} WHERE id >= 0")
    spark.sql(f"CACHE TABLE {table}_view")
    observation = Observation()
    create_writer(create_rows(2).observe(observation, functions.count("id"))).saveAsTable(table)
    yield read_rows(table + "_view")
    yield spark.catalog.isCached(table + "_view")


def overwrite_from_view(table, path):
    create_writer(create_rows(0)).saveAsTable(table)
    create_writer(create_rows(2).where("id < 0")).saveAsTable(table)
    yield read_rows(table)
    create_writer(create_rows(4).repartition(2)).saveAsTable(table)
    create_rows(6).write.insertInto(table)
    yield sorted(row[0] for row in spark.sql(f"SHOW TBLPROPERTIES {table}").collect())
    spark.sql(f"ALTER TABLE {table} RENAME TO {table}_2")
    spark.sql(f"ALTER TABLE {table}_2 RENAME TO {table}")


def overwrite_long_partition(table, path):
    rows = create_rows(0, "repeat('x', 150)").selectExpr("Day", "id", "repeat('y:', 40) AS Hour")
    create_writer(rows).partitionBy("day", "Hour").saveAsTable(table)
    create_writer(rows).partitionBy("day", "Hour").saveAsTable(table)
    spark.sql(f"INSERT INTO {table} PARTITION (Day='{'z' * 200}', Hour) SELECT 7, repeat('h', 100)")
    yield None


def overwrite_custom_locations(table, path):
    spark.sql(f"CREATE TABLE {table} (id LONG, a INT, b INT) USING {FORMAT} PARTITIONED BY (a, b) LOCATION '{path}'")
    spark.sql(f"ALTER TABLE {table} ADD PARTITION (a=1, b=1) LOCATION '{path}/inner/x' PARTITION (a=1, b=2) LOCATION '{path}_out' PARTITION (a=1, b=3) LOCATION '{path}/a=1/three'")
    spark.sql(f"INSERT INTO {table} VALUES (1,1,1), (2,1,2), (3,1,3), (4,2,1)")
    spark.sql(f"INSERT OVERWRITE {table} PARTITION (a=1, b) VALUES (11,1), (13,3)")
    yield read_rows(table)
    spark.sql(f"INSERT OVERWRITE {table} PARTITION (a=2, b=1) SELECT 1 WHERE false")
    yield read_rows(table)
    spark.sql(f"INSERT OVERWRITE {table} VALUES (21,1,1), (22,1,2)")


def rename_partitions(table, path):
    create_writer(create_rows(0).selectExpr("*", "'x' AS Hour").union(create_rows(2).selectExpr("*", "'y'"))).partitionBy("Day", "Hour").saveAsTable(table)
    for old, new in [("Day='a', Hour='x'", "Day='b', Hour='x'"), ("Day='a', Hour='y'", "Day='b', Hour='y'"), ("Day='b', Hour='y'", "Day='b', Hour='Y'")]:
        spark.sql(f"ALTER TABLE {table} PARTITION ({old}) RENAME TO PARTITION ({new})")
        yield read_rows(table)


def overwrite_with_new_types(table, path):
    create_writer(create_rows(0)).saveAsTable(table)
    rows = create_rows(2).selectExpr("id AS Id", "named_struct('Aa', 1) AS St", "date'2020-01-01' AS Dt")
    create_writer(rows).option("compression", "gzip").partitionBy("Dt").saveAsTable(table)
    yield spark.table(table).schema.simpleString()
    rows.write.format(FORMAT).mode("append").partitionBy("Dt").saveAsTable(table)


is_equal = True
for scenario in [overwrite_special_partitions, overwrite_external, overwrite_cached, overwrite_from_view, overwrite_long_partition,
                 overwrite_custom_locations, rename_partitions, overwrite_with_new_types]:
    if not re.search(os.environ.get("SCENARIOS", ""), scenario.__name__):
        continue
    outcomes = {}
    for database, root in ROOTS.items():
        table = f"{database}.{scenario.__name__}"
        outcome = outcomes[database] = []
        try:
            for result in scenario(table, f"{root}/{scenario.__name__}"):
                outcome.append(result)
            outcome.append(read_rows(table))
        except Exception as error:
            outcome.append("error " + " ".join(str(error).replace(root, "").replace(root.replace("file://", "file:"), "").splitlines()[:2])[:400])
    matches = outcomes["guarded"] == outcomes["plain"]
    is_equal &= matches
    print(scenario.__name__, f"same {outcomes['plain']}"[:200] if matches else f"DIFFERS\n  {outcomes['guarded']}\n  {outcomes['plain']}", flush=True)
print("RESULT:", "pass" if is_equal else "fail")
