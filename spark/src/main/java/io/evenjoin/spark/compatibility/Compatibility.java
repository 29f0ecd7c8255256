package io.evenjoin.spark.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says why this jar, or its support of a table format, cannot be used with the libraries that are on the class path.
 */
public final class Compatibility {
    static final String RULES = "io.evenjoin.spark.EvenJoinRules$";

    /** The packages that link against a library which a user need not have. */
    private static final List<String> OPTIONAL = List.of("io/evenjoin/spark/delta/", "io/evenjoin/spark/iceberg/");

    private static final int SHOWN_ERRORS = 3;

    /** Most of the time goes into finding classes in jars, which more threads only contend for. */
    private static final int THREADS = 3;

    /**
     * The results so far, by the first root class. They are cached because some servers make a session for each query.
     */
    private static final Map<String, Optional<String>> CHECKED = new ConcurrentHashMap<>();

    private Compatibility() {}

    /** The line of Spark that this jar was built for, such as 3.5. */
    public static String line() {
        try (InputStream text = Compatibility.class.getResourceAsStream("spark-line")) {
            return new String(text.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A vendor's Spark may link and yet behave differently. Its version has a suffix, as in 3.5.5-amzn-1. */
    public static Optional<String> ofVersion(String version, boolean allowsVendors) {
        if (!version.startsWith(line() + ".")) {
            return Optional.of(
                    "this jar is for Spark " + line() + ". Use the jar for your line of Spark, if there is one");
        }
        return allowsVendors || version.matches("\\d+\\.\\d+\\.\\d+")
                ? Optional.empty()
                : Optional.of("it is not a release of Apache Spark, and only those are tested. To try it, set "
                        + Setting.ALLOW_VENDOR_SPARK.key() + "=true");
    }

    /** Checks the extension's rules and the data source, which are all that Spark calls. */
    public static Optional<String> ofDropInJar() {
        return ofClasses(RULES, "io.evenjoin.spark.packed.ResultSource");
    }

    /** Checks all that these classes need, apart from the table formats to which they do not belong. */
    public static Optional<String> ofClasses(String... roots) {
        return CHECKED.computeIfAbsent(roots[0], first -> ofClasses(Compatibility.class.getClassLoader(), roots));
    }

    static Optional<String> ofClasses(ClassLoader loader, String... roots) {
        List<String> names =
                Stream.of(roots).map(root -> root.replace('.', '/')).toList();
        List<String> others = OPTIONAL.stream()
                .filter(format -> !names.get(0).startsWith(format))
                .toList();
        Predicate<String> isFollowed =
                name -> name.startsWith("io/evenjoin/") && others.stream().noneMatch(name::startsWith);
        ForkJoinPool threads = new ForkJoinPool(THREADS);
        SortedSet<String> errors;
        try {
            errors = threads.submit(() -> new Linkage(loader).errors(names, isFollowed))
                    .join();
        } finally {
            threads.shutdown();
        }
        String more = errors.size() > SHOWN_ERRORS ? "; and " + (errors.size() - SHOWN_ERRORS) + " more" : "";
        return errors.isEmpty()
                ? Optional.empty()
                : Optional.of(errors.stream()
                        .limit(SHOWN_ERRORS)
                        .collect(Collectors.joining("; ", "it differs from what this jar was built against: ", more)));
    }
}
