"""delta-rs and PyIceberg, which share no code with Spark, read the same rows from evenjoin's tables as Spark wrote to their twins.

Takes the format and the warehouse that its WriteContract left. Filtered reads also try each file's statistics.
"""

import sys
from pathlib import Path

import polars
import pyarrow.parquet
from polars.testing import assert_frame_equal


def read_delta(table, least):
    from deltalake import DeltaTable

    return DeltaTable(table).to_pyarrow_table(filters=least and [(least[0], ">=", least[1])], engine="datafusion")


def read_iceberg(table, least):
    from pyiceberg.expressions import AlwaysTrue, GreaterThanOrEqual
    from pyiceberg.table import StaticTable

    return StaticTable.from_metadata(str(table)).scan(GreaterThanOrEqual(*least) if least else AlwaysTrue()).to_arrow()


def assert_same(found, expected):
    flat = [name for name, kind in expected.schema.items() if not kind.is_nested()]
    assert_frame_equal(polars.from_arrow(found).sort(flat), expected.sort(flat), check_dtypes=False, check_exact=True)


read = {"delta": read_delta, "iceberg": read_iceberg}[sys.argv[1]]
twins = sorted(Path(sys.argv[2]).rglob("*.expected"))
assert twins, "The tests have left no tables."
for twin in twins:
    table = twin.with_suffix("").absolute()
    expected = polars.from_arrow(pyarrow.parquet.read_table(twin))
    assert_same(read(table, None), expected)
    for name, kind in expected.schema.items():
        if kind.is_integer() or kind in (polars.Decimal, polars.String, polars.Date):
            greatest = expected[name].max()
            assert_same(read(table, (name, greatest)), expected.filter(polars.col(name) >= greatest))
    print(f"{sys.argv[1]} {table.name}: {expected.height} rows are the same")
