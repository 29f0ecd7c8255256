package io.evenjoin.storage.store;

import java.util.Arrays;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;

/** A umask that the site has set for Hadoop holds on a local disk, as in Spark's writer. Otherwise the process's own does. */
public final class LocalUmask {
    private static final String[] DEFAULTS_ALONE = {"core-default.xml"};

    private LocalUmask() {}

    /** The setting's value, unless it comes from Hadoop's defaults. */
    public static Optional<String> of(Configuration hadoop) {
        return Optional.ofNullable(hadoop.get(FsPermission.UMASK_LABEL))
                .filter(umask -> !Arrays.equals(hadoop.getPropertySources(FsPermission.UMASK_LABEL), DEFAULTS_ALONE));
    }
}
