package io.evenjoin.cli.table;

import io.evenjoin.cli.text.TextLayout;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.scan.FileSchemas;
import io.evenjoin.spark.scan.VersionedFormat;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.version.FileVersions;
import java.util.Map;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A table of CSV or JSON files. They are surveyed once, when the table is first read. */
final class TextTable implements FileTable {
    private final TableFiles files;
    private final FileVersions versions;
    private final IOSupplier<TextLayout> survey;
    private TextLayout layout;

    TextTable(TableFiles files, IOSupplier<TextLayout> survey) {
        this.files = files;
        this.survey = survey;
        versions = files.versions();
    }

    @Override
    public TableFiles files() {
        return files;
    }

    @Override
    public ReadOptions optionsAsRead() {
        return layout().options()
                .with(Map.of(ReadOptions.COLUMNS, layout().columns().json()));
    }

    @Override
    public Dataset<Row> read(SparkSession spark) {
        return scan(
                spark,
                layout().columns(),
                VersionedFormat.of(layout().format(), versions, FileSchemas.Uniform()),
                layout().sparkOptions());
    }

    private synchronized TextLayout layout() {
        if (layout == null) {
            try {
                layout = Uncheck.get(survey);
            } catch (EvenJoinException failure) {
                if (JobFailures.mayComeOfChangedInput(failure)) {
                    versions.byPath()
                            .forEach((file, version) ->
                                    version.requireOf(file, files.fileSystem().getConf()));
                }
                throw failure;
            }
        }
        return layout;
    }
}
