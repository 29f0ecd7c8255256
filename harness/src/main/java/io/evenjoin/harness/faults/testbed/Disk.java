package io.evenjoin.harness.faults.testbed;

import java.nio.file.Path;

/** A machine's own small ext4 file system, on a loop device, so that it can be filled, wiped and made to lose power. */
record Disk(Path image, Path mountPoint) {
    private static final String SIZE = "2G";

    void format() {
        Shell.run("rm -f %1$s; truncate -s %2$s %1$s; mkfs.ext4 -q -m 0 %1$s".formatted(image, SIZE));
        mount();
    }

    void wipe() {
        unmount();
        format();
    }

    void hang() {
        Shell.run("fsfreeze --freeze " + mountPoint);
    }

    void resume() {
        Shell.run("fsfreeze --unfreeze " + mountPoint);
    }

    void backUp(Path copy) {
        hang();
        Shell.run("cp --sparse=always %s %s".formatted(image, copy));
        resume();
    }

    void restore(Path copy) {
        unmount();
        Shell.run("cp --sparse=always %s %s".formatted(copy, image));
        mount();
    }

    /** Stops the file system without flushing its journal or its dirty pages. */
    void cutPower() {
        Shell.run("xfs_io -x -c shutdown " + mountPoint);
    }

    void restorePower() {
        unmount();
        mount();
    }

    /** Both commands fail when the space runs out, and keep what they took. */
    void fill() {
        Shell.run("fallocate -l %s %2$s || true; cat /dev/zero >> %2$s || true".formatted(SIZE, filler()));
    }

    void free() {
        Shell.run("rm " + filler());
    }

    private Path filler() {
        return mountPoint.resolve("filler");
    }

    private void mount() {
        Shell.run("mkdir -p %2$s; mount -o loop,discard,noinit_itable %1$s %2$s".formatted(image, mountPoint));
    }

    /** A killed process lets go of its files a moment after it has left the process list. */
    private void unmount() {
        Shell.run("for try in {1..100}; do umount %s && exit; sleep 0.1; done; false".formatted(mountPoint));
    }
}
