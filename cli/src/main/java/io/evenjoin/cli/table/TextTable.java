package io.evenjoin.cli.table;

import io.evenjoin.cli.text.TextLayout;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.scan.FileSchemas;
import io.evenjoin.spark.scan.VersionedFormat;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.version.FileVersions;
import java.time.ZoneId;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.Uncheck;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;

/** A table of CSV or JSON files. They are surveyed once, when the table is first read. */
final class TextTable implements FileTable {
    private final TableFiles files;
    private final FileVersions versions;
    private final RepeatedColumns repeatedColumns;
    private final IOFunction<ZoneId, TextLayout> survey;
    private TextLayout layout;

    TextTable(TableFiles files, IOFunction<ZoneId, TextLayout> survey) {
        this.files = files;
        this.survey = survey;
        versions = files.versions();
        repeatedColumns = new RepeatedColumns(files);
    }

    @Override
    public RepeatedColumns repeatedColumns() {
        return repeatedColumns;
    }

    @Override
    public TableFiles files() {
        return files;
    }

    @Override
    public synchronized ReadOptions optionsAsRead() {
        Objects.requireNonNull(layout, "The table has not been read");
        return layout.options()
                .with(Map.of(ReadOptions.COLUMNS, layout.columns().json()));
    }

    @Override
    public Dataset<Row> read(SparkSession spark) {
        TextLayout found =
                layout(DateTimeUtils.getZoneId(spark.sessionState().conf().sessionLocalTimeZone()));
        return scan(
                spark,
                found.columns(),
                VersionedFormat.of(found.format(), versions, FileSchemas.Uniform()),
                found.sparkOptions());
    }

    private synchronized TextLayout layout(ZoneId zone) {
        if (layout == null) {
            try {
                layout = Uncheck.apply(survey, zone);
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
