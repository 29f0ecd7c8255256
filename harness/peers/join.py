"""Runs one join in a peer that comes as a Python package, from Parquet to zstd Parquet.

    join.py ENGINE LEFT RIGHT RESULT SPILL QUERY [SETTING=VALUE ...]

The query reads the tables `lefts` and `rights`. The settings below are the fastest that we found, and journal/peers.md
says what else was tried.
"""

import os
import sys

CORES = os.cpu_count()


def sail(tables, result, spill, query, overrides):
    settings = {
        "parquet.compression": "zstd(1)",
        "parquet.dictionary_enabled": "false",
        "parquet.maximum_parallel_row_group_writers": 16,
        "parquet.maximum_buffered_record_batches_per_stream": 128,
        "runtime.temporary_files.paths": f'["{spill}"]',
    }
    for name, value in (settings | overrides).items():
        os.environ["SAIL_" + name.upper().replace(".", "__")] = str(value)
    from pysail.spark import SparkConnectServer
    from pyspark.sql import SparkSession

    server = SparkConnectServer()
    server.start()
    spark = SparkSession.builder.remote(f"sc://localhost:{server.listening_address[1]}").getOrCreate()
    for name, folder in tables.items():
        spark.read.parquet(folder).createTempView(name)
    spark.sql(query).write.parquet(result)


def polars(tables, result, spill, query, overrides):
    os.environ["POLARS_TEMP_DIR"] = spill
    import polars as pl

    settings = {"compression_level": 1, "row_group_size": 32768} | overrides
    scans = {name: pl.scan_parquet(f"{folder}/*.parquet") for name, folder in tables.items()}
    pl.SQLContext(scans).execute(query).sink_parquet(
        f"{result}/result.parquet",
        **{name: int(value) for name, value in settings.items()},
        maintain_order=False,
        mkdir=True,
        engine="streaming",
    )


def datafusion(tables, result, spill, query, overrides):
    from datafusion import SessionConfig, SessionContext

    settings = {
        "execution.parquet.compression": "zstd(1)",
        "execution.parquet.dictionary_enabled": "false",
        "execution.minimum_parallel_output_files": CORES,
    }
    context = SessionContext(
        SessionConfig({f"datafusion.{name}": str(value) for name, value in (settings | overrides).items()})
    )
    for name, folder in tables.items():
        context.register_parquet(name, folder)
    context.sql(f"COPY ({query}) TO '{result}/' STORED AS PARQUET").collect()


def clickhouse(tables, result, spill, query, overrides):
    from chdb.session import Session

    settings = {
        "join_use_nulls": 1,
        "output_format_compression_level": 1,
        "output_format_parquet_write_bloom_filter": 0,
    }
    session = Session(spill)
    for name, value in (settings | overrides).items():
        session.query(f"SET {name} = '{value}'")
    for name, folder in tables.items():
        session.query(f"CREATE VIEW {name} AS SELECT * FROM file('{folder}/*.parquet')")
    os.makedirs(result)
    session.query(f"INSERT INTO FUNCTION file('{result}/result.parquet') {query}")


if __name__ == "__main__":
    engine, left, right, result, spill, query, *overrides = sys.argv[1:]
    os.makedirs(spill, exist_ok=True)
    run = {peer.__name__: peer for peer in (sail, polars, datafusion, clickhouse)}[engine]
    run({"lefts": left, "rights": right}, result, spill, query, dict(word.split("=", 1) for word in overrides))
    # The result is written, so the time that the engine takes to free its memory does not count.
    os._exit(0)
