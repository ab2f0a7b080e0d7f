"""Runs each write with a failing row, which must change nothing, and then without it, which must give the rows of a local directory.

Usage: spark_write_differential.sh [CASE_NAME_PATTERN]. CATALOG=hive adds the cases of Hive-format tables.
"""
import os, re, sys
from concurrent.futures import ThreadPoolExecutor
from library.spark import ROOT_URI, create_session

root_session = create_session()
root_session.sparkContext.setLogLevel("ERROR")
TABLE = "CREATE TABLE t (id long, p string) USING parquet"
PARTITIONED = TABLE + " PARTITIONED BY (p)"
FILL = "INSERT INTO t VALUES (1, 'a'), (2, 'b')"
OVERWRITE = "INSERT OVERWRITE t SELECT * FROM source"
DYNAMIC = "SET spark.sql.sources.partitionOverwriteMode=dynamic"


def save_table(**options):
    return lambda spark, base: spark.table("source").write.mode("overwrite").saveAsTable("t", **{k: v.replace("@", base) for k, v in options.items()})


def create_typed_case(column_type, literal, *statements):
    return [f"CREATE TABLE t (id long, p {column_type}) USING parquet PARTITIONED BY (p)", f"INSERT INTO t PARTITION (p = {literal}) VALUES (1)",
            *statements, f"INSERT OVERWRITE t PARTITION (p = {literal}) SELECT id FROM source"]


CASES = {
    "save": [TABLE, FILL, save_table()],
    "save_partitioned": [PARTITIONED, FILL, save_table(partitionBy="p")],
    "save_external": [TABLE + " LOCATION '@/x'", FILL, save_table(path="@/x")],
    "save_reset": [TABLE, FILL, "SELECT * FROM t", lambda spark, base: (spark.table("t").count(), spark.sql("RESET"), save_table()(spark, base))],
    "save_shuffle": [PARTITIONED, FILL, lambda spark, base: spark.table("source").repartition(2).write.mode("overwrite").saveAsTable("t", partitionBy="p")],
    "save_other_format": [PARTITIONED, FILL, save_table(format="csv", header="true")],
    "save_moved": [TABLE, FILL, save_table(path="@/x")],
    "save_cached": [TABLE, FILL, "CACHE TABLE t", save_table()],
    "cte": [PARTITIONED, FILL, "WITH c AS (SELECT * FROM source) INSERT OVERWRITE t SELECT * FROM c UNION ALL SELECT * FROM c"],
    "immediate": [PARTITIONED, FILL, f"EXECUTE IMMEDIATE '{OVERWRITE}'"],
    "script": [PARTITIONED, FILL, "SET spark.sql.scripting.enabled=true", f"BEGIN {OVERWRITE}; END"],
    "identifier": [PARTITIONED, FILL, "INSERT OVERWRITE IDENTIFIER('t') SELECT * FROM source"],
    "with_options": [PARTITIONED, FILL, "INSERT OVERWRITE t WITH ('compression' = 'gzip') SELECT * FROM source"],
    "directory": [TABLE + " LOCATION '@/x'", FILL, "INSERT OVERWRITE DIRECTORY '@/x' USING parquet SELECT * FROM source"],
    "temporary_view": [TABLE + " LOCATION '@/x'", FILL, "CREATE TEMP VIEW v USING parquet OPTIONS (path '@/x')", "INSERT OVERWRITE v SELECT * FROM source"],
    "renamed_table": [PARTITIONED, FILL, "ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO w", "ALTER TABLE w RENAME TO t", OVERWRITE],
    "renamed_once": [PARTITIONED.replace(" t ", " u "), FILL.replace(" t ", " u "), "ALTER TABLE u RENAME TO t", OVERWRITE],
    "renamed_partition": [PARTITIONED, FILL, "ALTER TABLE t PARTITION (p = 'b') RENAME TO PARTITION (p = 'z')", OVERWRITE],
    "escaped": [PARTITIONED, "INSERT INTO t VALUES (1, 'a b'), (2, 'a:b/c%d'), (3, NULL), (4, 'é+?#=')", OVERWRITE],
    "escaped_dynamic": [PARTITIONED, "INSERT INTO t VALUES (1, 'a b'), (2, 'a:b/c%d'), (3, NULL), (4, 'a')", DYNAMIC, OVERWRITE],
    "added_null": [PARTITIONED, FILL, "ALTER TABLE t ADD PARTITION (p = NULL)", OVERWRITE],
    "spaced_location": [PARTITIONED + " LOCATION '@/x y%20[1]/'", FILL, OVERWRITE],
    "uppercase": [PARTITIONED.replace("p string", "Pp string").replace("(p)", "(Pp)"), FILL, "INSERT OVERWRITE t PARTITION (pP = 'a') SELECT id FROM source"],
    "padded_integer": create_typed_case("int", "'01'"),
    "null_partition": create_typed_case("string", "NULL"),
    "empty_partition": create_typed_case("string", "''"),
    "timestamp": create_typed_case("timestamp", "'2027-01-01 10:00:00'"),
    "character": create_typed_case("char(4)", "'a'"),
    "decimal": create_typed_case("decimal(5,2)", "'1.5'"),
    "varchar_struct": ["CREATE TABLE t (id long, p varchar(5), s struct<a:char(3)>) USING orc", "INSERT OVERWRITE t SELECT *, NULL FROM source"],
    "collated": ["CREATE TABLE t (id long, p string COLLATE UTF8_LCASE) USING parquet", FILL, OVERWRITE],
    "bucketed": [TABLE + " CLUSTERED BY (id) INTO 2 BUCKETS", FILL, OVERWRITE],
    "options": ["CREATE TABLE t (id long, p string) USING csv OPTIONS (Header 'true', password 'x')", FILL, "ANALYZE TABLE t COMPUTE STATISTICS", OVERWRITE],
    "append_options": [TABLE, FILL, lambda spark, base: spark.table("source").write.mode("append").option("compression", "gzip").saveAsTable("t")],
    "insert_options": [PARTITIONED, FILL, lambda spark, base: spark.table("source").write.option("partitionOverwriteMode", "dynamic").insertInto("t", True)],
    "cached": [PARTITIONED, FILL, "CACHE TABLE t", OVERWRITE],
    "set_location": [TABLE, FILL, "ALTER TABLE t SET LOCATION '@/y'", FILL, OVERWRITE],
    "serde_properties": [TABLE, FILL, "ALTER TABLE t SET SERDEPROPERTIES ('a' = 'b')", OVERWRITE],
    "unmanaged_partitions": ["SET spark.sql.hive.manageFilesourcePartitions=false", PARTITIONED, FILL, OVERWRITE],
    "version_2_sources": ["SET spark.sql.sources.useV1SourceList=avro", PARTITIONED, FILL, OVERWRITE],
    "version_2_save": ["SET spark.sql.sources.useV1SourceList=avro", TABLE, FILL, save_table()],
    "like": [PARTITIONED.replace(" t ", " u "), "CREATE TABLE t LIKE u", FILL, OVERWRITE],
}
if os.environ.get("CATALOG") == "hive":
    HIVE = "CREATE TABLE t (id long, p string) STORED AS "
    CASES |= {
        "hive_parquet": [HIVE + "parquet", FILL, OVERWRITE],
        "hive_orc": [HIVE + "orc TBLPROPERTIES ('orc.compress' = 'zlib')", FILL, "ANALYZE TABLE t COMPUTE STATISTICS", OVERWRITE],
        "hive_serde": [HIVE + "parquet", FILL, "ALTER TABLE t SET SERDEPROPERTIES ('a' = 'b')", OVERWRITE],
        "hive_partitioned": [HIVE + "parquet PARTITIONED BY (p)", "SET hive.exec.dynamic.partition.mode=nonstrict", FILL, OVERWRITE],
        "hive_save": [HIVE + "parquet", FILL, save_table()],
    }


def summarize_error(error):
    return "error: " + " ".join(str(error).splitlines()[:2])[:230]


def run_case(name, steps, is_local):
    spark = root_session.newSession()
    base = f"file://{os.environ['WORK_DIRECTORY']}/local/{name}" if is_local else f"{ROOT_URI}/{name}"

    def run_step(step):
        step(spark, base) if callable(step) else spark.sql(step.replace("@", base)).collect()

    def read_rows():
        try:
            spark.catalog.refreshTable("t")
            return sorted(str(tuple(row)) for row in spark.table("t").collect())
        except Exception as error:
            return summarize_error(error)[:60]

    def run_write(bad_id):
        spark.sql(f"CREATE OR REPLACE TEMP VIEW source AS SELECT if(id = {bad_id}, raise_error('bad row'), id) AS id, if(id = 10, 'a', 'c') AS p FROM range(10, 12, 1, 1)")
        try:
            run_step(steps[-1])
        except Exception as error:
            return summarize_error(error)

    database = f"{name}_{int(is_local)}"
    try:
        for step in [f"CREATE DATABASE {database} LOCATION '@/db'", f"USE {database}", *steps[:-1]]:
            run_step(step)
    except Exception as error:
        return "setup " + summarize_error(error), None
    if not is_local:
        before, error, after = read_rows(), run_write(11), read_rows()
        if before != after:
            print(f"FAIL {name}: the failed write changed {before} to {after}; {error}", flush=True)
    return run_write(0), read_rows()


def compare_case(name):
    expected, actual = run_case(name, CASES[name], True), run_case(name, CASES[name], False)
    print(f"same {name} {str(actual[0] or '')[:70]}" if expected == actual else f"DIFFERENT {name}\n  local     {expected}\n  listguard {actual}", flush=True)


print("Spark", root_session.version, flush=True)
list(ThreadPoolExecutor(2).map(compare_case, [name for name in CASES if re.search(sys.argv[1] if sys.argv[1:] else "", name)]))
