package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.storage.scan.Splits.FileRows;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitsTest {
    @Test
    void givesEveryRowToOneTaskAndEveryTaskAnEvenShare() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<FileRows> files = new ArrayList<>();
            for (int file = random.nextInt(6); file > 0; file--) {
                files.add(file(
                        "f" + file,
                        random.longs(random.nextInt(5), 0, 1 << random.nextInt(10))
                                .toArray()));
            }
            int tasks = 1 + random.nextInt(20);
            long rows = files.stream().mapToLong(FileRows::rows).sum();

            List<List<RowRange>> splits = Splits.even(files, tasks);

            assertThat(splits).hasSize((int) Math.min(tasks, rows));
            assertThat(splits.stream()
                            .flatMap(List::stream)
                            .flatMap(range -> names(range.file(), range.fromRow(), range.toRow()).stream()))
                    .isEqualTo(files.stream()
                            .flatMap(file -> names(file.file(), 0, file.rows()).stream())
                            .toList());
            assertThat(splits)
                    .allSatisfy(split -> assertThat(
                                    split.stream().mapToLong(RowRange::rows).sum())
                            .isBetween(1L, rows / tasks * 9 / 8 + 2));
        }
    }

    @Test
    void cutsAtARowGroupsEdgeOnlyIfItIsNear() {
        assertThat(Splits.even(List.of(file("a", 103, 197)), 3).stream()
                        .map(split -> split.get(0).toRow()))
                .containsExactly(103L, 200L, 300L);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "pages as large as their chunks,     39, 1,    1, true",
        "fewer row groups than tasks,        15, 1,    1, true",
        "small pages,                        33, 0.01, 1, false",
        "cores that would be idle,           3,  1,    1, false",
        "a worker that would get too much,   17, 1,    8, false"
    })
    void cutsNoRowGroupWhereThatSavesNoTime(String table, int groups, double sharedPart, int workers, boolean whole) {
        FileRows file = file(
                table.replace(' ', '-'),
                LongStream.generate(() -> 1000).limit(groups).toArray());

        List<RowRange> ranges = Splits.even(List.of(file), 16, new CutCost(sharedPart, 8, workers)).stream()
                .flatMap(List::stream)
                .toList();

        assertThat(ranges.stream().mapToLong(RowRange::rows).sum()).isEqualTo(file.rows());
        assertThat(ranges.stream().allMatch(range -> range.fromRow() % 1000 == 0))
                .isEqualTo(whole);
    }

    @Test
    void givesNoTaskMuchMoreThanItsShareOfTheBytes() {
        long[] rows = LongStream.generate(() -> 10_000).limit(50).toArray();
        long[] bytes = LongStream.range(0, 50)
                .map(group -> group == 0 ? 64_000_000 : 200_000)
                .toArray();
        FileRows file = new FileRows(new InputFile(URI.create("a"), 0), rows, bytes);

        List<RowRange> ranges =
                Splits.even(List.of(file), 16).stream().flatMap(List::stream).toList();

        assertThat(ranges.stream().mapToLong(RowRange::rows).sum()).isEqualTo(file.rows());
        assertThat(ranges).allSatisfy(range -> {
            assertThat(range.rows()).isLessThan(file.rows() / 16 * 9 / 8);
            assertThat(file.bytes(range)).isLessThan(1.4 * LongStream.of(bytes).sum() / 16);
        });
    }

    @Test
    void givesNearlyEveryTaskOfSeveralFilesOneHostThatHasThemAll() {
        Random random = new Random(2);
        Map<InputFile, List<String>> hosts = new HashMap<>();
        List<FileRows> files = IntStream.range(0, 2600)
                .mapToObj(number -> file("f" + number, 1000))
                .toList();
        files.forEach(file -> hosts.put(
                file.file(),
                random.ints(0, 100)
                        .distinct()
                        .limit(2)
                        .mapToObj(host -> "h" + host)
                        .toList()));

        List<FileRows> ordered = Splits.byHost(files, range -> hosts.get(range.file()));

        assertThat(ordered).containsExactlyInAnyOrderElementsOf(files);
        assertThat(Splits.even(ordered, 800))
                .filteredOn(split -> hosts.get(split.get(0).file()).stream()
                        .anyMatch(host -> split.stream()
                                .allMatch(range -> hosts.get(range.file()).contains(host))))
                .hasSizeGreaterThan(700);
    }

    @Test
    void keepsTheOrderOfFilesThatHaveNoHost() {
        List<FileRows> files = List.of(file("b", 5), file("a", 9), file("c", 1));

        assertThat(Splits.byHost(files, range -> List.of())).isEqualTo(files);
    }

    private static FileRows file(String name, long... rowGroupRows) {
        return new FileRows(new InputFile(URI.create(name), 0), rowGroupRows);
    }

    private static List<String> names(InputFile file, long fromRow, long toRow) {
        return LongStream.range(fromRow, toRow)
                .mapToObj(row -> file.path() + ":" + row)
                .toList();
    }
}
