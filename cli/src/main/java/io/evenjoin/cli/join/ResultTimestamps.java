package io.evenjoin.cli.join;

import io.evenjoin.spark.sql.FileSettings;
import io.evenjoin.storage.parquet.TimestampEncoding;
import io.evenjoin.storage.table.TableTimestamps;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.internal.SessionState;
import org.apache.spark.sql.types.StructField;

/**
 * Chooses how {@code join} stores the timestamps in a folder. A partition follows the rest of its table. Otherwise they
 * are microseconds, unless the user has set Spark's own setting.
 */
final class ResultTimestamps {
    private ResultTimestamps() {}

    /** @param isBesideStatements whether SQL statements, which have Spark's default, may begin the same table at once */
    static TimestampEncoding of(Dataset<Row> result, String folder, boolean isBesideStatements) {
        Path out = new Path(folder);
        SessionState session = result.sparkSession().sessionState();
        TimestampEncoding preferred = isBesideStatements && TableTimestamps.isPartition(out)
                ? FileSettings.timestampsOf(session.conf())
                : FileSettings.timestampsIfSet(session.conf());
        List<String> columns = Stream.of(result.schema().fields())
                .filter(column -> FileSettings.hasTimestamp(column.dataType()))
                .map(StructField::name)
                .toList();
        return new TableTimestamps(session.newHadoopConf(), columns, preferred).forReplacing(out);
    }
}
