package io.evenjoin.spark.shuffle.early;

import io.evenjoin.spark.shim.MapOutputFile;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.Serializable;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Some adjacent blocks in a mapper's file.
 *
 * @param lengths their stored sizes. Spark encrypts and compresses each block by itself, and knows only their rough sizes.
 */
record MapOutput(int mapper, MapOutputFile file, int firstPlace, int[] lengths) implements Serializable {
    /** On the mapper's executor, returns the blocks of the buckets. */
    static MapOutput written(int mapper, MapOutputFile file, int buckets) throws IOException {
        LongBuffer offsets = file.offsets();
        int[] lengths = IntStream.range(0, buckets)
                .map(place -> (int) Math.min(Integer.MAX_VALUE, offsets.get(place + 1) - offsets.get(place)))
                .toArray();
        return new MapOutput(mapper, file, 0, lengths);
    }

    static MapOutput readFrom(DataInput input) throws IOException {
        MapOutput blocks = new MapOutput(
                input.readInt(), MapOutputFile.readFrom(input), input.readInt(), new int[input.readInt()]);
        for (int block = 0; block < blocks.lengths.length; block++) {
            blocks.lengths[block] = input.readInt();
        }
        return blocks;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(mapper);
        file.writeTo(output);
        output.writeInt(firstPlace);
        output.writeInt(lengths.length);
        for (int length : lengths) {
            output.writeInt(length);
        }
    }

    int endPlace() {
        return firstPlace + lengths.length;
    }

    int length(int place) {
        return lengths[place - firstPlace];
    }

    long bytes() {
        return IntStream.of(lengths).asLongStream().sum();
    }

    MapOutput between(int from, int to) {
        return new MapOutput(mapper, file, from, Arrays.copyOfRange(lengths, from - firstPlace, to - firstPlace));
    }
}
