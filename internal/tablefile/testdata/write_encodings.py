"""Writes Parquet files with rarer types into the directory encodings. Needs pandas, pyarrow and duckdb."""

import duckdb
import numpy
import pandas
import pyarrow
import pyarrow.parquet

DELTA_QUERY = """SELECT range AS id, (range * 2654435761 % 4294967296 - 2147483648)::INTEGER AS signed,
    (4294967295 - range * range)::UINTEGER AS unsigned, [signed, NULL] AS list FROM range(300)"""
TIME_QUERY = """SELECT 1 AS id, DATE 'infinity' AS future, TIMESTAMP '-infinity' AS past,
    TIMESTAMPTZ '0044-03-15 (BC) 10:00:00+00' AS ancient, DATE '10000-01-01' AS distant, TIME '24:00:00' AS midnight,
    TIMETZ '12:00:00+00' AS zoned, INTERVAL '14 months 36 hours' AS term"""


def write_with_pyarrow() -> None:
    columns = {
        "id": [1],
        "seconds": pyarrow.array([90], pyarrow.duration("s")),
        "millis": pyarrow.array([[90_000]], pyarrow.list_(pyarrow.duration("ms"))),
        "call": pyarrow.array([{"nanos": -90 * 10**9}], pyarrow.struct({"nanos": pyarrow.duration("ns")})),
        "clock": pyarrow.array([1500], pyarrow.time32("ms")),
        "halves": pyarrow.array([numpy.array([0.5, -2], numpy.float16)]),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), "encodings/arrow.parquet")
    pandas.DataFrame({"id": [1], "month": [pandas.Period("2027-01")]}).to_parquet("encodings/period.parquet")
    pyarrow.parquet.write_table(pyarrow.table([[1], [2]], names=["id", "id"]), "encodings/repeated.parquet")


if __name__ == "__main__":
    duckdb.sql(f"COPY ({DELTA_QUERY}) TO 'encodings/delta.parquet' (PARQUET_VERSION V2)")
    duckdb.sql(f"COPY ({TIME_QUERY}) TO 'encodings/times.parquet'")
    write_with_pyarrow()
