"""Runs each list of statements on a local directory and on ListGuard, and compares errors, rows, partitions and directories.
The arguments select cases. Run it with run_spark."""
import os, re, sys
from pyspark.sql import SparkSession
from library.spark import ROOT_URI

builder = SparkSession.builder.config("spark.sql.shuffle.partitions", "1").config("spark.default.parallelism", "1").config("spark.sql.ansi.enabled", "false")
spark = (builder.enableHiveSupport() if os.environ.get("HIVE") else builder).getOrCreate()
DYNAMIC = "set spark.sql.sources.partitionOverwriteMode=dynamic"


def create_table(columns, partition_columns):
    return f"create table TBL (id int, {columns}) using json partitioned by ({partition_columns}) location 'LOC'"


PADDED = [lambda location: [spark.sql(f"select {month} id").write.json(f"{location}/m=0{month}") for month in (1, 2)], create_table("m int", "m"), "msck repair table TBL"]
STRING = [create_table("p string", "p"), "insert into TBL values (1, 'a'), (2, null), (3, 'a*'), (4, 'a/b {c'), (5, 'é%20:')"]
TWO = [create_table("A string, `_b` int", "A, `_b`"), "insert into TBL values (1, 'x', 1), (2, 'x', 2), (3, 'y', 1)"]
CASES = {
    "padded_overwrite": PADDED + ["insert overwrite TBL values (7, 1)"],
    "padded_static": PADDED + ["insert overwrite TBL partition (m='01') values (7)"],
    "padded_static_number": PADDED + ["insert overwrite TBL partition (m=1) values (7)"],
    "padded_dynamic": PADDED + [DYNAMIC, "insert overwrite TBL values (7, 1)"],
    "padded_append": PADDED + ["insert into TBL values (7, 1)", "insert overwrite TBL partition (m=1) values (8)"],
    "strings": STRING + ["insert overwrite TBL partition (p=null) values (7)", "insert overwrite TBL partition (p='a*') values (8)",
                         "insert overwrite TBL partition (p='a/b {c') if not exists values (9)", DYNAMIC, "insert overwrite TBL values (10, 'é%20:'), (11, '')"],
    "null_if_not_exists": STRING + ["insert overwrite TBL partition (p=null) if not exists values (7)"],
    "two_levels": TWO + ["insert overwrite TBL partition (a='x', `_B`) values (7, 3)", "insert overwrite TBL partition (a='z', `_b`=1) if not exists select 1 where false",
                         DYNAMIC, "insert overwrite TBL partition (a='y', `_b`) values (8, 2)"],
    "second_static": TWO + ["insert overwrite TBL partition (a, `_b`=1) values (7, 'x')"],
    "multi_insert": STRING + ["from (select 7 id) insert overwrite TBL partition (p='a') select id insert overwrite TBL partition (p='n') select id insert into TBL partition (p='n') select id + 1"],
    "multi_insert_same": STRING + ["from (select 7 id) insert into TBL partition (p='n') select id insert overwrite TBL partition (p='n') select id + 1"],
    "multi_insert_dynamic": STRING + ["from (select 7 id) insert overwrite TBL select id, 'q' insert into TBL select id + 1, 'a'"],
    "typed": [create_table("c char(3), t timestamp", "c, t"), "insert into TBL values (1, 'a', timestamp'2027-01-01 10:00:00')",
              "insert overwrite TBL partition (c='a', t='2027-01-01 10:00:00') values (2)", "insert overwrite TBL partition (c='a', t='2027-01-01') if not exists values (3)",
              "insert overwrite TBL partition (c='a', t='2027-01-01') if not exists values (4)"],
    "unmanaged_if_not_exists": ["set spark.sql.hive.manageFilesourcePartitions=false"] + STRING + ["insert overwrite TBL partition (p='a') if not exists values (7)"],
    "old_directory": STRING + ["alter table TBL drop partition (p='a')", "insert overwrite TBL partition (p='a') if not exists values (7)"],
    "old_directory_dynamic": TWO + ["alter table TBL drop partition (a='x')", DYNAMIC, "insert overwrite TBL partition (a='x', `_b`=1) if not exists values (7)"],
    "renamed_partition": STRING + ["alter table TBL partition (p='a') rename to partition (p='r')", "insert overwrite TBL values (7, 'r'), (8, 'a')"],
    "missing_directory": STRING + [lambda location: delete_path(location), "insert into TBL values (7, 'a')"],
    "empty": STRING + ["set mapreduce.fileoutputcommitter.marksuccessfuljobs=false", "insert overwrite TBL select 1, 'a' where false", "insert into TBL values (1, 'a')"],
    "with_clause": STRING + ["with w as (select 7 id) insert overwrite TBL partition (p='a') select id from w"],
    "self_overwrite": STRING + [DYNAMIC, "insert overwrite TBL select id + 10, p from TBL where p = 'a'"],
    "directory": STRING + ["insert overwrite directory 'LOC/p=a' using json select 7 id", "refresh table TBL"],
    "create_as_select": [lambda location: spark.sql("select 1 id, 'a' p").write.partitionBy("p").json(location), DYNAMIC, "set spark.sql.legacy.allowNonEmptyLocationInCTAS=true",
                         "create table TBL using json partitioned by (p) location 'LOC' as select 2 id, 'b' p"],
    "stored_as_parquet": ["create table TBL (id int) partitioned by (Pp string) stored as parquet location 'LOC'", "set hive.exec.dynamic.partition.mode=nonstrict",
                          "insert into TBL values (1, 'a'), (2, 'b')", "insert overwrite TBL values (3, 'a')", "insert overwrite TBL partition (pp='c') if not exists values (4)",
                          "alter table TBL add partition (pp='d')", "insert overwrite TBL partition (pp='d') values (5)"],
}


def open_path(text):
    path = spark._jvm.org.apache.hadoop.fs.Path(text)
    return path.getFileSystem(spark._jsc.hadoopConfiguration()), path


def delete_path(text):
    file_system, path = open_path(text)
    file_system.delete(path, True)


def list_tree(file_system, path):
    return sorted((("part" if (name := status.getPath().getName()).startswith("part-") else name), list_tree(file_system, status.getPath()) if status.isDirectory() else [])
                  for status in file_system.listStatus(path) if status.getPath().getName() != "_SUCCESS")


def run_case(statements, table, location):
    errors = []
    for index, statement in enumerate(statements):
        try:
            statement(location) if callable(statement) else spark.sql(statement.replace("TBL", table).replace("'LOC", "'" + location))
        except Exception as e:
            errors.append(index)
            print("   ", table, index, " ".join(str(e).split())[:330])
    for statement in statements:
        if isinstance(statement, str) and statement.startswith("set "):
            spark.conf.unset(statement[4:].split("=")[0])
    results = [errors]
    for read in (lambda: sorted(str(tuple(row)) for row in spark.table(table).collect()), lambda: [row[0] for row in spark.sql(f"show partitions {table}").collect()],
                 lambda: list_tree(*open_path(location))):
        try:
            results.append(read())
        except Exception as e:
            results.append(type(e).__name__)
    return results


failed = False
for name in sys.argv[1:] or CASES:
    expected = run_case(CASES[name], f"local_{name}", f"file://{os.environ['WORK_DIRECTORY']}/tables/{name}")
    actual = run_case(CASES[name], f"guarded_{name}", f"{ROOT_URI}/{name}")
    failed |= expected != actual
    print(name, "same" if expected == actual else f"DIFFERENT\n  local:     {expected}\n  listguard: {actual}", flush=True)
print("RESULT:", "fail" if failed else "pass")
