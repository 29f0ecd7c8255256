package io.evenjoin.spark.band;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.rows.JavaSerialized;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SplittersTest {
    @Test
    void ranksKeepTheOrderWithAnySampleAndAnEvenOneIsOfOneValue() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            byte[] prefix = bytes(random, new byte[0], List.of(0, 3, 300).get(seed % 3), 2);
            int symbols = List.of(1, 2, 7).get(random.nextInt(3));
            Splitters splitters = Splitters.of(Stream.generate(() -> bytes(random, prefix, 12, symbols))
                    .limit(List.of(0, 1, 2, 20, 3000).get(random.nextInt(5)))
                    .toList());
            List<byte[]> values = Stream.generate(() -> bytes(
                            random,
                            Arrays.copyOf(
                                    prefix, random.nextInt(4) == 0 ? random.nextInt(prefix.length + 1) : prefix.length),
                            random.nextBoolean() ? 12 : 60,
                            random.nextBoolean() ? symbols : 7))
                    .limit(1000)
                    .sorted(Arrays::compareUnsigned)
                    .toList();
            for (int i = 1; i < values.size(); i++) {
                long lesser = splitters.rank(values.get(i - 1));
                long greater = splitters.rank(values.get(i));
                boolean mayBeEqual = lesser % 2 != 0 || Arrays.equals(values.get(i - 1), values.get(i));
                assertThat(lesser < greater || (lesser == greater && mayBeEqual))
                        .as("value %d of seed %d", i, seed)
                        .isTrue();
            }
        }
    }

    static Stream<Named<Function<Random, String>>> texts() {
        return Stream.of(
                Named.of(
                        "ISO times",
                        random -> Instant.ofEpochMilli(1_798_761_000_000L + random.nextInt(1 << 30))
                                .toString()),
                Named.of(
                        "URLs of a few sites",
                        random -> "https://%s.example.org/catalog/products/by-id/%d/reviews"
                                .formatted(List.of("shop", "www", "m").get(random.nextInt(3)), random.nextInt())),
                Named.of("a prefix of 1,000 bytes", random -> "x".repeat(1000) + random.nextLong()));
    }

    @ParameterizedTest
    @MethodSource("texts")
    void fewValuesTie(Function<Random, String> text) {
        Random random = new Random(1);
        List<String> values = Stream.generate(() -> text.apply(random))
                .distinct()
                .limit(20_000)
                .toList();
        Splitters splitters = Splitters.of(
                values.stream().limit(100).map(value -> value.getBytes(UTF_8)).toList());

        assertThat(values.stream()
                        .mapToLong(value -> splitters.rank(value.getBytes(UTF_8)))
                        .distinct()
                        .count())
                .isGreaterThan(19_900);
    }

    @Test
    void aScaleThatATaskHasSeenNeverChanges() {
        RankScale scale = new RankScale();
        RankScale sent = (RankScale) JavaSerialized.deserialize(new JavaSerialized<>(scale).bytes());

        scale.fit(List.of(new byte[] {1}, new byte[] {2}));

        assertThat(scale.rank(new byte[] {2})).isEqualTo(sent.rank(new byte[] {2}));
    }

    private static byte[] bytes(Random random, byte[] prefix, int maxMore, int symbols) {
        byte[] alphabet = {'5', -1, 0, 1, '6', 127, -128};
        byte[] bytes = Arrays.copyOf(prefix, prefix.length + random.nextInt(maxMore + 1));
        for (int i = prefix.length; i < bytes.length; i++) {
            bytes[i] = alphabet[random.nextInt(symbols)];
        }
        return bytes;
    }
}
