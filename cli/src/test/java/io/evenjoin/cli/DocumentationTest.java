package io.evenjoin.cli;

import static java.util.regex.Pattern.MULTILINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The docs name only links, classes and settings that exist. The journal is history, so only its links are checked. */
class DocumentationTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)]+)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.+)$", MULTILINE);
    private static final Pattern CLASS = Pattern.compile("`((?:[a-z]+/)*[A-Z][a-z]\\w*)`");
    private static final Pattern SETTING = Pattern.compile("(spark\\.evenjoin\\.\\w+)");

    /** Nodes of a query plan, and a class of Spark's. */
    private static final Set<String> OTHER_NAMES = Set.of(
            "ChecksumRows",
            "EvenJoin",
            "EvenJoinAggregate",
            "EvenJoinWrite",
            "EvenJoinWriteRows",
            "JoinBeforeOverwrite",
            "SharedSide",
            "SnapshotFiles",
            "DataFrameJoinSuite");

    @Test
    void everyLinkResolves() {
        Stream<Path> history =
                Stream.concat(pagesIn("journal", "journal/runs"), Stream.of(ROOT.resolve("CHANGELOG.md")));
        assertThat(Stream.concat(guides(), history)
                        .flatMap(page -> find(LINK, page)
                                .filter(link -> !resolves(page, link))
                                .map(link -> page + ": " + link)))
                .isEmpty();
    }

    @Test
    void everyClassExists() {
        List<String> sources = list(ROOT, 1)
                .map(module -> module.resolve("src"))
                .filter(Files::isDirectory)
                .flatMap(folder -> list(folder, Integer.MAX_VALUE))
                .map(file -> file.toString().replaceFirst("\\.(java|scala)$", ""))
                .toList();
        assertThat(guides().flatMap(page -> find(CLASS, page)
                        .filter(name -> !OTHER_NAMES.contains(name))
                        .filter(name -> sources.stream().noneMatch(source -> source.endsWith("/" + name)))
                        .map(name -> page + ": " + name)))
                .isEmpty();
    }

    @Test
    void everySettingExists() {
        assertThat(guides().flatMap(page -> find(SETTING, page)))
                .isSubsetOf(Stream.of(Setting.values()).map(Setting::key).toList());
    }

    private static boolean resolves(Path page, String link) {
        String[] fileAndAnchor = link.split("#", 2);
        Path target = fileAndAnchor[0].isEmpty() ? page : page.resolveSibling(fileAndAnchor[0]);
        return Files.exists(target)
                && (fileAndAnchor.length == 1
                        || find(HEADING, target).map(DocumentationTest::anchor).anyMatch(fileAndAnchor[1]::equals));
    }

    /** The anchor that GitHub gives a heading. */
    private static String anchor(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
    }

    private static Stream<Path> guides() {
        return pagesIn("", "docs", "harness", "workloads").filter(page -> !page.endsWith("CHANGELOG.md"));
    }

    private static Stream<Path> pagesIn(String... folders) {
        return Stream.of(folders)
                .flatMap(folder -> list(ROOT.resolve(folder), 1))
                .filter(file -> file.toString().endsWith(".md"));
    }

    private static Stream<Path> list(Path folder, int depth) {
        try (Stream<Path> files = Files.walk(folder, depth)) {
            return files.toList().stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<String> find(Pattern pattern, Path page) {
        try {
            return pattern.matcher(Files.readString(page)).results().map(match -> match.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
