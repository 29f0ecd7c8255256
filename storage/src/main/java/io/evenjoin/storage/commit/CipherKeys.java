package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.SqlText;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.apache.commons.lang3.function.Failable;

/**
 * Keeps keys and salts out of the expressions that are stored beside a result. A digest stands for each, so that a job with
 * another key is another job. The command line has no functions but Spark's, so those that take a secret can be listed.
 */
public final class CipherKeys {
    private static final String WITHHELD = "'(withheld ";
    private static final String FUNCTIONS =
            "(?:try_)?(?:aes_\\w+|reflect)|hmac\\w*|sha\\d*|md5|crc32|hash|xxh\\w+|java_method";
    private static final Pattern TOKEN = Pattern.compile("(?i)(?<call>(?:\\b(?:" + FUNCTIONS + ")|`(?:" + FUNCTIONS
            + ")`)(?:\\s|" + SqlText.COMMENT + ")*+\\()|`[^`]*+`|" + SqlText.COMMENT + "|(?<constant>(?:"
            + SqlText.QUOTED + ")++|\\b\\d\\w*+)|[()]");

    /** Separators, modes such as 'GCM' and lengths such as 256 stay, so that {@code verify} can use them. */
    private static final Pattern NO_SECRET =
            Pattern.compile("(?s)['\"].{0,3}['\"]|\\w{1,3}|'\\(withheld \\p{XDigit}+\\)'");

    private static final int ITERATIONS = 20_000;
    private static final int DIGEST_BITS = 128;

    private CipherKeys() {}

    /** Replaces the constants among the arguments of ciphers and hashes, at any depth. A second call changes nothing. */
    static String withhold(String option, String value) {
        if (option.startsWith("select")) {
            return ColumnNames.join(
                    ColumnNames.split(value).stream().map(CipherKeys::withhold).toList());
        }
        return option.matches("(where|(left|right)-filter).*") ? withhold(value) : value;
    }

    private static String withhold(String sql) {
        StringBuilder stored = new StringBuilder();
        Matcher token = TOKEN.matcher(sql);
        int depth = 0;
        while (token.find()) {
            if (token.group("call") != null || (depth > 0 && token.group().equals("("))) {
                depth++;
            } else if (depth > 0 && token.group().equals(")")) {
                depth--;
            } else if (depth > 0
                    && token.group("constant") != null
                    && !NO_SECRET.matcher(token.group()).matches()) {
                token.appendReplacement(stored, WITHHELD + digest(token.group()) + ")'");
            }
        }
        return token.appendTail(stored).toString();
    }

    public static boolean areWithheldIn(String sql) {
        return sql.contains(WITHHELD);
    }

    private static String digest(String secret) {
        PBEKeySpec password = new PBEKeySpec(secret.toCharArray(), "evenjoin".getBytes(UTF_8), ITERATIONS, DIGEST_BITS);
        return HexFormat.of()
                .formatHex(Failable.call(() -> SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                        .generateSecret(password)
                        .getEncoded()));
    }
}
