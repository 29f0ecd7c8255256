package io.evenjoin.cli.schema;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells whether the texts of a column may be numbers or times, in any spelling. Each value is one of these:
 *
 * <pre>
 *   word       no digit, or a code or an id        Acme   A1   SKU-0123   a UUID
 *   figure     a number that stands alone          9:05   9 kg   Jan 5   1984
 *   quantity   a figure, or any other with digits  9kg   5-Jan   3M
 * </pre>
 *
 * <p>Names have many different words, and few of them look like quantities. Quantities share their units, and the few words
 * beside them stand for missing values.
 */
public final class TextValues {
    private static final int UUID_LENGTH = 36;
    private static final int FEW = 20;
    private static final int WORDS_FOR_A_RARE_QUANTITY = 10;

    private static final Pattern PLACEHOLDER =
            Pattern.compile("(?i) *(#[A-Z/]+[!?]?|N/?A|NULL|None|Na[NT]|-?Inf(inity)?|\\\\N) *|\\P{L}*");

    private static final Pattern FIGURE = Pattern.compile("(?<!\\H)[^\\p{L}\\h\\p{Nd}]*+\\p{Nd}[^\\p{L}\\h]*+(?!\\H)");

    /** One word that begins with a letter, unless it is a date such as Jan-27 or an amount such as USD9.50. */
    private static final String CODE = "(?!(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}{0,6}[-/.]?\\d)"
            + "(?!.*(\\d[.,:]\\d|\\p{Sc}))\\p{L}\\H*";

    private static final String ID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}"
            + "|(?=\\d*+\\p{Alpha})(\\p{XDigit}{8}|\\p{XDigit}{10,}|\\p{Alnum}{20,})";

    private static final Pattern CODE_OR_ID = Pattern.compile(ID + "|" + CODE);

    private final Matcher placeholder = PLACEHOLDER.matcher("");
    private final Matcher figure = FIGURE.matcher("");
    private final Matcher codeOrId = CODE_OR_ID.matcher("");

    private final Set<String> firstWords = new HashSet<>();
    private final Map<String, String> quantityByUnit = new HashMap<>();
    private boolean mayShareAUnit;
    private long words;
    private long figures;
    private long quantities;

    public void add(String value) {
        boolean hasDigit = false;
        boolean hasLetter = false;
        for (int i = 0; i < value.length(); i++) {
            hasDigit |= Character.isDigit(value.charAt(i));
            hasLetter |= Character.isLetter(value.charAt(i));
        }
        if (hasDigit
                && !((hasLetter || value.length() == UUID_LENGTH)
                        && codeOrId.reset(value).matches())) {
            quantities++;
            figures += !hasLetter || figure.reset(value).find() ? 1 : 0;
            noteQuantity(value);
        } else if (hasDigit || !placeholder.reset(value).matches()) {
            words++;
            noteWord(value);
        }
    }

    public void add(TextValues other) {
        words += other.words;
        figures += other.figures;
        quantities += other.quantities;
        mayShareAUnit |= other.mayShareAUnit;
        other.firstWords.forEach(this::noteWord);
        other.quantityByUnit.values().forEach(this::noteQuantity);
    }

    public boolean mayBeNumbers() {
        boolean areMostlyNames = firstWords.size() > FEW && words > WORDS_FOR_A_RARE_QUANTITY * quantities;
        return quantities > 0 && (figures >= words || (mayShareAUnit && !areMostlyNames));
    }

    private void noteWord(String word) {
        if (firstWords.size() <= FEW) {
            firstWords.add(word);
        }
    }

    private void noteQuantity(String quantity) {
        if (!mayShareAUnit) {
            StringBuilder unit = new StringBuilder();
            quantity.codePoints().filter(Character::isLetter).forEach(unit::appendCodePoint);
            String first = quantityByUnit.computeIfAbsent(unit.toString(), any -> quantity);
            mayShareAUnit = !first.equals(quantity) || quantityByUnit.size() > FEW;
        }
    }
}
