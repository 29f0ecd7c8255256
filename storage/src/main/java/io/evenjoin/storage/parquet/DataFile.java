package io.evenjoin.storage.parquet;

import java.io.Serializable;
import java.util.List;

/**
 * One finished Parquet file of a result, with all that any commit needs to know of it. A manifest keeps only its name,
 * rows and bytes.
 *
 * @param name its path within the result, including any partition folders
 * @param partition the values of the partition columns as text, outermost first; a null stands for SQL's NULL
 * @param statistics {@link FileStatistics#NONE} unless the layout {@linkplain ResultLayout#withStatistics asks for
 *     them}
 */
public record DataFile(String name, long rows, long bytes, List<String> partition, FileStatistics statistics)
        implements Serializable {
    public DataFile(String name, long rows, long bytes) {
        this(name, rows, bytes, List.of(), FileStatistics.NONE);
    }

    public static String baseName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    public String baseName() {
        return baseName(name);
    }

    public boolean isInFolder() {
        return name.contains("/");
    }

    /** The partition folder that it is in; empty if none. */
    public String folder() {
        return name.substring(0, Math.max(0, name.lastIndexOf('/')));
    }

    public DataFile in(String folder) {
        return new DataFile(folder + "/" + name, rows, bytes, partition, statistics);
    }

    public DataFile withPartition(List<String> values) {
        return new DataFile(name, rows, bytes, values, statistics);
    }

    /** This file as a manifest lists it. */
    public DataFile asListed() {
        return new DataFile(name, rows, bytes);
    }
}
