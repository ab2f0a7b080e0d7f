"""Spark overwrites tables that each have a retention. `undelete --as-of` must then return exactly the earlier rows of what was replaced. Needs pyspark."""
from support import *

STOCK_VERSION = "mapreduce.fileoutputcommitter.algorithm.version"
TABLES = {"plain": {}, "partitioned": {"partitioned": True}, "dynamic": {"partitioned": True, "partitionOverwriteMode": "dynamic"}, "stock": {STOCK_VERSION: "2"},
          "stock-dynamic": {"partitioned": True, "partitionOverwriteMode": "dynamic", STOCK_VERSION: "1"}, "catalog": {"catalog": True}, "catalog-partitioned": {"catalog": True, "partitioned": True}}


def run_jobs(jar):
    from pyspark.sql import SparkSession
    spark = (SparkSession.builder.master("local[2]").config("spark.jars", jar).config("spark.driver.host", "127.0.0.1").config("spark.ui.enabled", "false")
             .config("spark.driver.port", get_port(180)).config("spark.blockManager.port", get_port(185)).config("spark.sql.warehouse.dir", sys.argv[2]).getOrCreate())
    spark.sparkContext.setLogLevel("OFF")
    for first_id in (0, 10):
        for name, options in TABLES.items():
            path, options = f"{os.environ['LISTGUARD_URI']}/lake/{name}", dict(options)
            is_partitioned, is_in_catalog = options.pop("partitioned", False), options.pop("catalog", False)
            writer = spark.range(first_id, first_id + 4, 1, 2).selectExpr("string(id) as id", "id % 2 as day").write.mode("overwrite").format("json").options(**options)
            writer = writer.partitionBy("day") if is_partitioned else writer
            if is_in_catalog:
                writer.option("path", path).saveAsTable(name.replace("-", "_"))
            else:
                writer.save(path)
        if first_id == 0:
            for name in TABLES:
                subprocess.run([os.environ["LISTGUARD"], "retention", "set", f"/lake/{name}", "--keep", "7d"], check=True, capture_output=True)
            print("instant", get_instant(), flush=True)


def run_case():
    with Cluster(node_count=1) as cluster:
        jobs = cluster.run_process([sys.executable, "-B", __file__, cluster.run_command("classpath").output.strip(), cluster.work_directory], 400, {"SPARK_LOCAL_IP": "127.0.0.1"})
        if jobs.returncode != 0:
            raise SetupError(jobs.errors_text[-2500:])
        print(cluster.run_command("undelete", "--list", "/").output)
        ids = {}
        for name in TABLES:
            cluster.run_command("undelete", f"/lake/{name}", "--as-of", re.search(r"instant (\S+)", jobs.output)[1], "--to", f"/restored/{name}", check=False)
            ids[name] = "".join(sorted(re.findall(r'"id":"(\d+)"', "".join(read_files(cluster, f"restored/{name}/").values()))))
        return check_result("ids of the undeleted rows", dict.fromkeys(TABLES, "0123"), ids)


if len(sys.argv) > 1:
    run_jobs(sys.argv[1])
else:
    run_scenario(run_case)
