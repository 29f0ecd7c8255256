package io.evenjoin.core.key;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = SEPARATE_THREAD)
class KeyGroupsTest {
    /** Version 0.1 gave each of these pairs one hash under every seed, and tried seeds for ever. */
    @ParameterizedTest
    @CsvSource({"'$|bG;zx', 0f0018c881004162", "'', 581fac053432440e"})
    void keysThatOnceCollidedDoNotMatch(String left, String rightHex) {
        Both<Batch> batches = new Both<>(left.getBytes(UTF_8), HexFormat.of().parseHex(rightHex))
                .map(key -> Keys.binaries(List.<byte[][]>of(new byte[][] {key})));
        assertThat(KeyGroups.of(batches, Both.of(side -> Keys.ofParts(1)), KeyHash.random())
                        .pairs())
                .isZero();
    }

    @Test
    void aNullIsNoEmptyValueEvenIfTheyCollide() {
        byte[] empty = {};
        Batch batch = Keys.binaries(
                List.of(new byte[][] {null, empty}, new byte[][] {empty, empty}, new byte[][] {new byte[1], empty}));
        KeyGroups groups = KeyGroups.of(Both.of(side -> batch), Both.of(side -> Keys.ofParts(2)), Keys.COLLIDING);
        assertThat(IntStream.range(0, groups.count()).mapToLong(groups::pairs)).containsExactly(1L, 1L, 1L);
    }

    /** Trying each key against all the others would take 10^11 comparisons. */
    @Test
    void groupsExactlyWhenAllKeysCollide() {
        int keys = 300_000;
        long[] left = LongStream.range(0, 2L * keys).map(row -> row % keys).toArray();
        long[] right = LongStream.range(keys / 2, 3L * keys).toArray();
        KeyGroups groups = KeyGroups.of(
                new Both<>(left, right).map(first -> Keys.longs(first, new long[first.length])),
                Both.of(side -> Keys.ofParts(2)),
                Keys.COLLIDING);

        assertThat(groups.count()).isEqualTo(keys - keys / 2);
        assertThat(IntStream.range(0, groups.count()).filter(group -> {
                    List<Long> lefts = keysOf(groups.members().left(), group, left);
                    long key = lefts.get(0);
                    return !lefts.equals(List.of(key, key))
                            || !keysOf(groups.members().right(), group, right).equals(List.of(key));
                }))
                .isEmpty();
        int[] positions = groups.members().left().positions();
        long[] inNoGroup = IntStream.range(groups.members().left().starts()[groups.count()], left.length)
                .mapToLong(i -> left[positions[i]])
                .toArray();
        assertThat(inNoGroup)
                .isEqualTo(LongStream.range(0, keys).map(i -> i / 2).toArray());
    }

    private static List<Long> keysOf(KeyGroups.Members members, int group, long[] keys) {
        return IntStream.range(members.starts()[group], members.starts()[group + 1])
                .mapToObj(i -> keys[members.positions()[i]])
                .toList();
    }
}
