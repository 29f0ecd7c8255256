"""Writes the files of OtherWritersTest: fastparquet 2026.11, pyarrow 27."""
import fastparquet, pandas, pyarrow, pyarrow.parquet

keys = list(range(100))
texts = pandas.DataFrame({"k": keys, "v": [f"text {k}" for k in keys]})
fastparquet.write("bare-lz4.parquet", texts, compression="LZ4")
fastparquet.write("bare-lz4-nanos.parquet", texts.assign(v=pandas.to_datetime(keys).as_unit("ns")), compression="LZ4")
# Only Spark reads a time of day. fastparquet would mark one as being in UTC, which Spark refuses, so the footer is changed.
fastparquet.write("bare-lz4-time.parquet", texts.assign(v=keys), compression="LZ4")
times = fastparquet.ParquetFile("bare-lz4-time.parquet")
times.fmd.schema[2][10] = {7: {1: False, 2: {2: {}}}}  # logicalType = TIME(isAdjustedToUTC=false, unit=MICROS)
with open("bare-lz4-time.parquet", "r+b") as file:
    file.seek(-8, 2)
    file.seek(-8 - int.from_bytes(file.read(4), "little"), 2)
    length = fastparquet.writer.write_thrift(file, times.fmd)
    file.write(length.to_bytes(4, "little") + b"PAR1")
    file.truncate()


def write_split(name, values, column):
    table = pyarrow.table({"k": keys, "v": values})
    pyarrow.parquet.write_table(table, name, use_dictionary=False, column_encoding={column: "BYTE_STREAM_SPLIT"})


write_split("split-uint64.parquet", pyarrow.array([2**64 - 1 - k for k in keys], pyarrow.uint64()), "v")
write_split("split-uint64-list.parquet", pyarrow.array([[k] for k in keys], pyarrow.list_(pyarrow.uint64())), "v.list.element")
pyarrow.parquet.write_table(pyarrow.table({"k": [1, 2, 3], "x": [4, float("nan"), 4]}), "nan-outside-bounds.parquet", store_schema=False)
