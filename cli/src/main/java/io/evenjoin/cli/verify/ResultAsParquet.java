package io.evenjoin.cli.verify;

import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;

/**
 * A result and its inputs as plain Parquet, which DuckDB can read. Iceberg's own reader first copies any Iceberg table
 * among them.
 */
record ResultAsParquet(Manifest manifest, TableFiles files) {
    /** @param scratch the local folder for the copies; empty if DuckDB runs on the workers, which cannot see it */
    static ResultAsParquet open(Configuration hadoop, String location, Optional<Path> scratch) throws IOException {
        ResultAsParquet result = IcebergCatalog.holds(location)
                ? ofTable(hadoop, IcebergCatalog.of(hadoop).pin(location), scratch)
                : new ResultAsParquet(
                        Manifest.read(hadoop, TableFiles.qualified(hadoop, location)),
                        TableFiles.list(hadoop, location));
        InputDescription left = plain(hadoop, result.manifest.left(), scratch);
        InputDescription right = plain(hadoop, result.manifest.right(), scratch);
        return new ResultAsParquet(result.manifest.withInputs(left, right), result.files);
    }

    private static ResultAsParquet ofTable(Configuration hadoop, String snapshot, Optional<Path> scratch)
            throws IOException {
        Manifest manifest = IcebergCatalog.of(hadoop).manifest(snapshot);
        TableFiles copy = copy(hadoop, snapshot, scratch);
        List<DataFile> copied = copy.files().stream()
                .map(file -> new DataFile(file.getPath().getName(), 0, file.getLen()))
                .toList();
        return new ResultAsParquet(manifest.withFiles(copied), copy);
    }

    private static InputDescription plain(Configuration hadoop, InputDescription input, Optional<Path> scratch)
            throws IOException {
        if (!IcebergCatalog.holds(input.path())) {
            return input;
        }
        TableFiles copy = copy(hadoop, input.path(), scratch);
        return InputDescription.of(copy.root().toString(), copy.files(), copy.versions());
    }

    private static TableFiles copy(Configuration hadoop, String table, Optional<Path> scratch) throws IOException {
        Path folder = scratch.orElseThrow(() -> new EvenJoinException(
                ErrorCode.BAD_OPTION, "--on-workers cannot read the Iceberg table " + table + ".", "Leave it out."));
        return IcebergCatalog.of(hadoop).copy(table, folder);
    }
}
