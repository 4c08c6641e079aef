"""Writes one table with each tool, into the directories same and typed. Needs pandas, pyarrow, duckdb and pyspark."""

import shutil
from pathlib import Path

import duckdb
import pandas
from pyspark.sql import SparkSession

ROWS = [
    (1, 0.25, 3, True, "007", 'Zoë, "the first"\nline', "north"),
    (2, 1e-07, None, False, "+4912", "plain", "north"),
    (9007199254740993, -12.0, 5, True, "10", None, "south"),
]
COLUMNS = ["id", "score", "count", "is_active", "code", "note", "region"]
SQL_TYPES = ["BIGINT", "DOUBLE", "INT", "BOOLEAN", "STRING", "STRING", "STRING"]
DEFINITION = ", ".join(f"{name} {sql_type}" for name, sql_type in zip(COLUMNS, SQL_TYPES, strict=True))
TYPED_QUERY = """SELECT CAST(-12.50 AS DECIMAL(6, 2)) AS fee,
    CAST('-123456789012345678901.25' AS DECIMAL(30, 2)) AS total, DATE '1969-12-31' AS day,
    CAST('2030-01-31 12:00:00.25+00' AS {timestamp}) AS seen, CAST(0.1 AS FLOAT) AS ratio,
    {array}CAST(0.5 AS FLOAT), CAST(-1 AS FLOAT){end} AS embedding, {array}'a"', NULL{end} AS tags,
    {struct} AS address"""


def write_with_pandas() -> None:
    frame = pandas.DataFrame(ROWS, columns=COLUMNS, index=[7, 5, 9])
    frame.to_parquet("same/pandas.parquet")
    frame.to_csv("same/pandas.csv")
    frame.to_csv("same/pandas.csv.gz", index=False)
    frame.to_json("same/pandas.jsonl", orient="records", lines=True)


def write_with_duckdb() -> None:
    connection = duckdb.connect()
    connection.execute(f"CREATE TABLE source ({DEFINITION})")
    connection.executemany("INSERT INTO source VALUES (?, ?, ?, ?, ?, ?, ?)", ROWS)
    for name in ["duckdb.parquet", "duckdb.csv", "duckdb.jsonl"]:
        connection.execute(f"COPY source TO 'same/{name}'")
    connection.execute(
        "COPY source TO 'same/duckdb-partitioned' (FORMAT parquet, PARTITION_BY region, COMPRESSION zstd)"
    )
    query = TYPED_QUERY.format(timestamp="TIMESTAMPTZ", array="[", end="]", struct="{'city': 'Ulm'}")
    connection.execute(f"COPY ({query}) TO 'typed/duckdb.parquet'")


def write_with_spark() -> None:
    spark = SparkSession.builder.master("local[1]").config("spark.driver.bindAddress", "127.0.0.1").getOrCreate()
    frame = spark.createDataFrame(ROWS, DEFINITION)
    frame.write.partitionBy("region").parquet("same/spark-parquet")
    frame.write.csv("same/spark-csv", header=True, escape='"')
    frame.write.json("same/spark-json")
    query = TYPED_QUERY.format(timestamp="TIMESTAMP", array="array(", end=")", struct="named_struct('city', 'Ulm')")
    spark.sql(query).write.parquet("typed/spark")


if __name__ == "__main__":
    for directory in map(Path, ["same", "typed"]):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
    write_with_pandas()
    write_with_duckdb()
    write_with_spark()
