"""Writes the files of OtherWritersTest: fastparquet 2026.11, pyarrow 27."""
import fastparquet, pandas, pyarrow, pyarrow.parquet

keys = list(range(100))
texts = pandas.DataFrame({"k": keys, "v": [f"text {k}" for k in keys]})
fastparquet.write("bare-lz4.parquet", texts, compression="LZ4")
fastparquet.write("bare-lz4-nanos.parquet", texts.assign(v=pandas.to_datetime(keys).as_unit("ns")), compression="LZ4")


def write_split(name, values, column):
    table = pyarrow.table({"k": keys, "v": values})
    pyarrow.parquet.write_table(table, name, use_dictionary=False, column_encoding={column: "BYTE_STREAM_SPLIT"})


write_split("split-uint64.parquet", pyarrow.array([2**64 - 1 - k for k in keys], pyarrow.uint64()), "v")
write_split("split-uint64-list.parquet", pyarrow.array([[k] for k in keys], pyarrow.list_(pyarrow.uint64())), "v.list.element")
pyarrow.parquet.write_table(pyarrow.table({"k": [1, 2, 3], "x": [4, float("nan"), 4]}), "nan-outside-bounds.parquet", store_schema=False)
