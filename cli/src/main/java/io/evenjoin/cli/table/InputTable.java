package io.evenjoin.cli.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** One input of a join, listed and checked: files, or a snapshot of an Iceberg table. */
public interface InputTable {
    /** A table as the user names it. */
    record Source(String location, ReadOptions options) {}

    /** The same table, whose {@link #read} needs no workers if it can take its columns from a few of the files. */
    interface Guess extends InputTable {
        boolean isUsed();

        /** Whether all files have just those columns. It reads the footers that no scan of the table has read so far. */
        boolean holds(SparkSession spark);
    }

    /** Opens a table. It needs no Spark, and so can run while Spark starts. */
    static InputTable open(Configuration hadoop, Source source) throws IOException {
        if (!IcebergCatalog.holds(source.location())) {
            return FileTable.open(hadoop, source.location(), source.options());
        }
        if (!source.options().equals(ReadOptions.NONE)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    source.location() + " takes no options.",
                    "For the other table only, use --left-option or --right-option, or in sql --option TABLE.KEY=VALUE.");
        }
        return IcebergCatalog.of(hadoop).open(source.location());
    }

    /** The fully qualified path or the pinned snapshot, which means the same on every machine. */
    String location();

    int fileCount();

    long bytes();

    /** Whether a table format encrypts it, with keys of its own. */
    default boolean isEncryptedTable() {
        return false;
    }

    /** All that decided how its files became rows, for the manifest. Parquet and Iceberg need nothing. */
    default ReadOptions optionsAsRead() {
        return ReadOptions.NONE;
    }

    default Optional<Guess> guess() {
        return Optional.empty();
    }

    Dataset<Row> read(SparkSession spark);
}
