package io.evenjoin.cli.hostile;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;

/** Makes hostile bytes, manifests, names and options from a seed. */
record InputFuzzer(Random random) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<String> NAMES = List.of(
            "a b",
            "a'b",
            "a\"b",
            "a*",
            "a?",
            "[ab]",
            "{a,b}",
            "a%20b",
            "a%",
            "a#b",
            "a\\b",
            "a:b",
            "a=b",
            "a\nb",
            "a;b",
            "-a",
            "_a",
            ".a",
            "~",
            "$HOME",
            "a`b",
            "é中😀",
            " ",
            "a+b",
            "a&b",
            "x".repeat(250));
    private static final List<String> WORDS = List.of(
            "",
            " ",
            "k",
            "K",
            "k,k",
            "k,",
            ",",
            "`",
            "``",
            "`k",
            "*",
            "left.*",
            "left.",
            ".",
            "a,right.b",
            "0",
            "-1",
            "1",
            "1e999",
            "99999999999999999999",
            "NaN",
            "null",
            "true",
            "'",
            "\"",
            "\\",
            "\0",
            "\n",
            "%s%n",
            "${x}",
            "é中😀",
            "--",
            "1:1",
            "full",
            "anti",
            "a > b",
            "a >",
            "a / 0 > 1",
            "sum(a) > 1",
            "rand() < 2",
            "?",
            ":x",
            "(SELECT 1) = 1",
            "row_number() OVER (ORDER BY a) = 1",
            "raise_error('no') IS NULL",
            "explode(array(a)) = 1",
            "true; SELECT 1",
            "true) --",
            "a RLIKE '('",
            "(".repeat(3000) + "true" + ")".repeat(3000),
            "x".repeat(50_000));
    private static final List<String> OPTIONS = List.of(
            "--on",
            "--left-on",
            "--right-on",
            "--how",
            "--where",
            "--where",
            "--select",
            "--never-match",
            "--validate",
            "--max-output-rows",
            "--nulls-equal",
            "--indicator",
            "--packed",
            "--overwrite");
    private static final List<String> VALUES = List.of(
            "null", "0", "-1", "1e400", "99999999999999999999", "true", "[]", "[null]", "{}", "\"\"", "\"../left\"");

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    String name() {
        return pick(NAMES);
    }

    /** One or two options with hostile values, mostly after a good key. */
    List<String> options() {
        List<String> words = new ArrayList<>(random.nextInt(5) == 0 ? List.of() : List.of("--on=k"));
        for (int left = 1 + random.nextInt(2); left > 0; left--) {
            words.add(pick(OPTIONS) + (random.nextInt(5) == 0 ? "" : "=" + pick(WORDS)));
        }
        return words;
    }

    /** A setting with a hostile number. It leaves out those whose purpose is to make a job wait for workers. */
    String setting() {
        Setting setting =
                pick(List.copyOf(EnumSet.complementOf(EnumSet.of(Setting.MIN_WORKERS, Setting.TIMEOUT_SECONDS))));
        return "--conf=" + setting.key() + "="
                + pick(List.of("", "x", "-1", "0", "1", "2", "1.5", "2147483647", "4294967296"));
    }

    /** Flips a bit, overwrites some bytes or truncates. Half of the damage is near the end, where the footer is. */
    byte[] damage(byte[] intact) {
        int at =
                intact.length - 1 - random.nextInt(random.nextBoolean() ? intact.length : Math.min(800, intact.length));
        byte[] bytes = intact.clone();
        switch (random.nextInt(4)) {
            case 0 -> bytes = Arrays.copyOf(intact, Math.max(1, at));
            case 1 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 16), (byte) random.nextInt());
            default -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        }
        return bytes;
    }

    /** A manifest with one value removed, repeated or replaced. It is usually still valid JSON. */
    byte[] forge(byte[] json) throws IOException {
        if (random.nextInt(4) == 0) {
            return damage(json);
        }
        JsonNode root = JSON.readTree(json);
        forge(root);
        return JSON.writeValueAsBytes(root);
    }

    private void forge(JsonNode parent) throws IOException {
        int at = random.nextInt(parent.size());
        JsonNode child = parent.valueStream().toList().get(at);
        if (!child.isEmpty() && random.nextInt(4) > 0) {
            forge(child);
            return;
        }
        JsonNode value = random.nextBoolean() ? JSON.readTree(pick(VALUES)) : JSON.valueToTree(pick(WORDS));
        int action = random.nextInt(4);
        if (parent instanceof ArrayNode array) {
            array.remove(at);
            array.addAll(action == 0 ? List.of() : action == 1 ? List.of(child, child) : List.of(value));
        } else {
            String key = parent.propertyStream().toList().get(at).getKey();
            ((ObjectNode) parent).remove(key);
            if (action > 0) {
                ((ObjectNode) parent).set(key, value);
            }
        }
    }
}
