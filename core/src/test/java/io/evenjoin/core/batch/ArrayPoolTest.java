package io.evenjoin.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrayPoolTest {
    @Test
    void lendsAReleasedArrayOnceAndOnlyForAboutItsSize() {
        byte[] array = ArrayPool.borrow(3_000_000);
        ArrayPool.release(array);

        assertThat(ArrayPool.borrow(array.length + 1).length).isGreaterThan(array.length);
        assertThat(ArrayPool.borrow(array.length / 2).length).isLessThan(array.length);
        assertThat(ArrayPool.borrow(array.length)).isSameAs(array);
        assertThat(ArrayPool.borrow(array.length)).isNotSameAs(array);
    }
}
