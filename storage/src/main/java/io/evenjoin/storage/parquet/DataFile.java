package io.evenjoin.storage.parquet;

import java.io.Serializable;

/**
 * One finished Parquet file of a result.
 *
 * @param name its path within the result, including any partition folders
 */
public record DataFile(String name, long rows, long bytes) implements Serializable {
    public static String baseName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    public String baseName() {
        return baseName(name);
    }

    public boolean isInFolder() {
        return name.contains("/");
    }

    public DataFile in(String folder) {
        return new DataFile(folder + "/" + name, rows, bytes);
    }
}
