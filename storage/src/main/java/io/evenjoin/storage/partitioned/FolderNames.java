package io.evenjoin.storage.partitioned;

import java.util.List;

/** The names of numbered partition folders. */
public interface FolderNames {
    /**
     * A folder's path, such as {@code day=2/country=fr}. Several numbers may share one, as an empty string and a null
     * do.
     */
    String path(int folder);

    /** A folder's values as text, unescaped, with null for SQL's NULL. */
    List<String> values(int folder);
}
