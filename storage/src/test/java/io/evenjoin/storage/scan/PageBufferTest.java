package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PageBufferTest {
    private static final int BYTES = 70_000;

    private final PageBuffer first = new PageBuffer();

    @Test
    void anArrayIsReusedOnceAfterItsRelease() {
        byte[] array = first.reserve(BYTES).bytes();
        assertThat(anotherArray()).isNotSameAs(array);

        first.release();
        first.release();

        assertThat(anotherArray()).isSameAs(array);
        assertThat(anotherArray()).isNotSameAs(array);
    }

    @Test
    void anArrayThatAnotherThreadMayStillWriteIsNotReused() {
        byte[] array = CompletableFuture.supplyAsync(
                        () -> first.reserve(BYTES).bytes(), task -> new Thread(task).start())
                .join();

        first.release();

        assertThat(anotherArray()).isNotSameAs(array);
    }

    private static byte[] anotherArray() {
        return new PageBuffer().reserve(BYTES).bytes();
    }
}
