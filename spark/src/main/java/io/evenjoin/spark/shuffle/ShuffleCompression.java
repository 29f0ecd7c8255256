package io.evenjoin.spark.shuffle;

import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.settings.Setting;
import java.io.DataOutputStream;
import java.io.OutputStream;
import java.util.Locale;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/** How the frames of a shuffle are compressed. journal/shuffle-compression.md has what each saves and costs. */
public enum ShuffleCompression {
    NONE,

    /** Compresses only text. LZ4 finds next to nothing in bit-packed records. */
    LZ4,

    /** Compresses the text and the records, each by itself. */
    ZSTD;

    /** @param savesDisk whether the shuffle would otherwise need more waves */
    public static ShuffleCompression of(SparkContext spark, SQLConf conf, boolean savesDisk) {
        String choice = Setting.SHUFFLE_COMPRESSION.choice(conf, "auto", "none", "lz4", "zstd");
        if (!choice.equals("auto")) {
            return valueOf(choice.toUpperCase(Locale.ROOT));
        }
        if (savesDisk) {
            return ZSTD;
        }
        return spark.isLocal() || spark.getConf().getBoolean("spark.shuffle.compress", true) ? NONE : LZ4;
    }

    public int storedBytes(SerializedRows payload) {
        DataOutputStream counted = new DataOutputStream(OutputStream.nullOutputStream());
        Failable.run(() -> newCodec().write(payload, counted));
        return counted.size();
    }

    /** Returns a codec for one stream. */
    Frame.Codec newCodec() {
        return switch (this) {
            case NONE -> Frame.Codec.PLAIN;
            case LZ4 -> new CompressingCodec.Lz4();
            case ZSTD -> new CompressingCodec.Zstandard();
        };
    }
}
