"""DuckDB, pyarrow and Polars each read the same rows from evenjoin's result as from Spark's.

Takes the folder in which ResultFilesTest leaves the two, after it has had Spark compare them.
"""

import sys
from pathlib import Path

import duckdb
import polars
import pyarrow.parquet
from polars.testing import assert_frame_equal

ENCODINGS = {"PLAIN", "RLE", "RLE_DICTIONARY", "DELTA_BINARY_PACKED", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"}


def with_duckdb(files):
    return polars.from_arrow(duckdb.read_parquet(files).to_arrow_table())


def with_pyarrow(files):
    return polars.from_arrow(pyarrow.parquet.read_table(files))


def with_pyarrow_dictionaries(files):
    """Arrow keeps these columns encoded, which goes wrong if a dictionary holds a string twice.

    It has not implemented that for the delta encodings. So such a chunk must have no dictionary, and strings that hardly recur.
    """
    schema = pyarrow.parquet.read_schema(files[0])
    strings = {field.name for field in schema if field.type == pyarrow.string()}
    parts = []
    for file in files:
        footer = pyarrow.parquet.read_metadata(file)
        for group in range(footer.num_row_groups):
            chunks = map(footer.row_group(group).column, range(footer.num_columns))
            delta = {chunk.path_in_schema for chunk in chunks if chunk.path_in_schema in strings and is_beyond_arrow(file, group, chunk)}
            parts.append(pyarrow.parquet.ParquetFile(file, read_dictionary=strings - delta).read_row_group(group).cast(schema))
            assert all(len(parts[-1][name].unique()) > 500 for name in delta), (file, group)
    return polars.from_arrow(pyarrow.concat_tables(parts))


def is_beyond_arrow(file, group, chunk):
    column = [chunk.path_in_schema]
    try:
        pyarrow.parquet.ParquetFile(file, read_dictionary=column).read_row_group(group, column)
        return False
    except OSError as error:
        assert "Not yet implemented: DecodeArrow of DictAccumulator for Delta" in str(error) and not chunk.has_dictionary_page, error
        return True


def with_polars(files):
    return polars.read_parquet(files)


def files_in(folder):
    return sorted(str(file) for file in folder.glob("*.parquet"))


def assert_every_path_was_written(files):
    encodings = set()
    own_row_groups = 0
    for file in files:
        footer = pyarrow.parquet.read_metadata(file)
        for group in map(footer.row_group, range(footer.num_row_groups)):
            encodings.update(*(group.column(i).encodings for i in range(group.num_columns)))
            own_row_groups += group.num_rows > 500_000
    assert encodings == ENCODINGS, encodings
    assert own_row_groups, "no tile was large enough for a row group of its own"


def main(folder):
    ours, sparks = files_in(folder / "evenjoin"), files_in(folder / "spark")
    assert_every_path_was_written(ours)
    for read in with_duckdb, with_pyarrow, with_pyarrow_dictionaries, with_polars:
        actual, expected = (read(files).sort("l_id", "r_id") for files in (ours, sparks))
        assert_frame_equal(actual, expected, check_exact=True)
        print(f"{read.__name__}: the same {actual.height:,} rows")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
