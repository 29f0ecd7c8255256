package io.evenjoin.spark.tableformat;

import io.evenjoin.spark.rows.JavaSerialized;
import java.io.Serializable;
import java.util.List;
import java.util.function.LongPredicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.util.SerializableConfiguration;

/**
 * The rows that a snapshot has deleted from some of its files, by their positions. A task reads a file's deletes when it
 * reaches that file, and holds those of one file at a time.
 */
public final class DeletedRows implements Serializable {
    /** The number of every file that has no deletes. */
    static final int NONE = -1;

    private static final long serialVersionUID = 1;

    /** Says where the deletes of one file are. */
    public interface OfFile extends Serializable {
        LongPredicate load(Configuration hadoop);
    }

    private record Loaded(int file, LongPredicate rows) {}

    private final int count;
    private final Broadcast<byte[][]> files;
    private final Broadcast<SerializableConfiguration> hadoop;
    private transient Loaded latest;

    DeletedRows(SparkContext spark, Configuration hadoop, List<OfFile> files) {
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark);
        count = files.size();
        this.files = context.broadcast(
                files.stream().map(file -> new JavaSerialized<>(file).bytes()).toArray(byte[][]::new));
        this.hadoop = context.broadcast(new SerializableConfiguration(hadoop));
    }

    /** @param file its index among those that have deletes */
    public boolean contains(int file, long row) {
        if (file == NONE) {
            return false;
        }
        Loaded loaded = latest;
        if (loaded == null || loaded.file != file) {
            loaded = load(file);
            latest = loaded;
        }
        return loaded.rows.test(row);
    }

    private Loaded load(int file) {
        OfFile deletes = (OfFile) JavaSerialized.deserialize(files.value()[file]);
        return new Loaded(file, deletes.load(hadoop.value().value()));
    }

    @Override
    public String toString() {
        return "the deletes of " + count + " files";
    }
}
