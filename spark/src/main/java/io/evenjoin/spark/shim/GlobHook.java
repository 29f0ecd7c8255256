package io.evenjoin.spark.shim;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.deploy.SparkHadoopUtil$;
import org.objenesis.ObjenesisStd;
import scala.Function0;
import scala.collection.immutable.List;
import scala.collection.immutable.Seq;

/**
 * Tells a listener of the globs that Spark expands for a read. Spark keeps only their matches, and 3.5 expands some before any
 * extension runs. But every line asks one object to do it, so a subclass takes that object's place, with the same state and answers.
 */
public final class GlobHook {
    public interface Listener {
        /** Must return what the expansion gives. */
        List<Path> around(FileSystem files, Path glob, Function0<List<Path>> expansion);
    }

    private GlobHook() {}

    /** Does nothing the second time. */
    public static synchronized void install(Listener toTell) throws IllegalAccessException {
        // It is local because Scala reads the declarations of this file, and would not find the superclass.
        final class Hook extends SparkHadoopUtil {
            private SparkHadoopUtil sparks;
            private Listener listener;

            @Override
            public Seq<Path> globPath(FileSystem files, Path glob) {
                return listener.around(
                        files, glob, () -> sparks.globPath(files, glob).toList());
            }

            /** A stream calls this for each batch. */
            @Override
            public Seq<Path> globPathIfNecessary(FileSystem files, Path glob) {
                return sparks.globPathIfNecessary(files, glob).toList();
            }

            @Override
            public String logName() {
                return sparks.logName();
            }
        }

        SparkHadoopUtil original = SparkHadoopUtil.get();
        if (original instanceof Hook) {
            return;
        }
        // Spark's constructor would set up Hadoop's security again.
        Hook hook = new ObjenesisStd().newInstance(Hook.class);
        for (Field field : SparkHadoopUtil.class.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())) {
                field.setAccessible(true);
                field.set(hook, field.get(original));
            }
        }
        hook.sparks = original;
        hook.listener = toTell;
        VarHandle.releaseFence();
        FieldUtils.writeDeclaredField(SparkHadoopUtil$.MODULE$, "instance", hook, /* forceAccess= */ true);
    }
}
