package io.evenjoin.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HomesTest {
    @ParameterizedTest
    @CsvSource({"7,3", "6,3", "2,5", "1,1", "0,4", "9000,400"})
    void eachPartitionHasItsOwnPlaceAndEachBucketLiesInItsHomesRange(int buckets, int workers) {
        Homes homes = new Homes(buckets, workers);

        assertThat(IntStream.range(0, buckets + 2).map(homes::placeOf).sorted())
                .containsExactlyElementsOf(
                        IntStream.range(0, buckets + 2).boxed().toList());
        for (int bucket = 0; bucket < buckets; bucket++) {
            int home = homes.homeOf(bucket);
            assertThat(homes.placeOf(bucket)).isBetween(homes.firstPlace(home), homes.firstPlace(home + 1) - 1);
        }
    }
}
