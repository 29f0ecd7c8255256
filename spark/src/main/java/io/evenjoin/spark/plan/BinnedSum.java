package io.evenjoin.spark.plan;

import java.util.Arrays;

/**
 * Adds doubles, or their products, so that no order or grouping of the terms changes a bit of the sum. The state has a fixed width.
 *
 * <p>The powers of two are cut into fixed bins, and each term into one digit for each bin. The sum keeps the highest bin that any
 * term has reached and the next few, and never carries from one into another. So what it drops of a term does not depend on
 * the terms before it. See journal/sums-of-fixed-width.md.
 *
 * <pre>
 *   bin      7    6    5    4  |  3
 *   term         [d]  [d]  [d] | [d]
 *   term    [d]  [d]  [d]  [d] |
 *   state    7, and four sums  | dropped
 * </pre>
 */
public final class BinnedSum {
    /** This leaves room for 2^40 terms in a long. */
    static final int DIGIT_BITS = 23;

    static final long BASE = 1L << DIGIT_BITS;

    /** The highest bin of a sum without terms. */
    static final long EMPTY = -2000;

    /** The same if there is an infinity. The first sum then counts the positive ones, and the second the negative. NaN is both. */
    static final long NOT_FINITE = 1000;

    private static final long ZERO = -1000;
    private static final int FRACTION_BITS = 52;
    private static final int DIGITS_OF_DOUBLE = 4;

    /** The number of the highest bin, and then the sum of each bin's digits, downwards. Generated code loads and reads it. */
    public final long[] state;

    /** The term that {@link #addTerm} adds, or the state of another sum. */
    public final long[] term;

    private final long[] factor = new long[1 + DIGITS_OF_DOUBLE];
    private final long[] product;

    public BinnedSum(int width) {
        state = new long[width];
        term = new long[width];
        product = new long[width + DIGITS_OF_DOUBLE];
    }

    /** The longs of a state that holds all of its largest product, and of any whose factors are half as large. */
    static int width(int factors) {
        return 2 + ((FRACTION_BITS + 2) * factors + DIGIT_BITS - 1) / DIGIT_BITS;
    }

    public static long field(BinnedSum sum, int index) {
        return sum.state[index];
    }

    public void setTerm(double value) {
        split(value, term);
        Arrays.fill(term, factor.length, term.length, 0);
    }

    public void multiplyTerm(double value) {
        split(value, factor);
        if (term[0] == NOT_FINITE || factor[0] == NOT_FINITE) {
            setTerm(Double.NaN);
        } else if (term[0] == ZERO || factor[0] == ZERO) {
            setTerm(0);
        } else {
            multiplyDigits();
        }
    }

    public void addTerm() {
        if (term[0] > state[0]) {
            int rise = (int) Math.min(term[0] - state[0], state.length - 1);
            System.arraycopy(state, 1, state, 1 + rise, state.length - 1 - rise);
            Arrays.fill(state, 1, 1 + rise, 0);
            state[0] = term[0];
        }
        int lower = (int) (state[0] - term[0]);
        for (int bin = 1 + lower; bin < state.length; bin++) {
            state[bin] = Math.addExact(state[bin], term[bin - lower]);
        }
    }

    /** A long multiplication, from the last digit upwards. All digits of a term have its sign. */
    private void multiplyDigits() {
        int last = term.length - 1;
        while (last > DIGITS_OF_DOUBLE && term[last] == 0) {
            product[last-- + DIGITS_OF_DOUBLE] = 0;
        }
        long first = 0;
        long second = 0;
        long third = 0;
        for (int i = last; i >= 1; i--) {
            long fourth = third + term[i] * factor[4];
            product[i + DIGITS_OF_DOUBLE] = fourth % BASE;
            third = second + term[i] * factor[3] + fourth / BASE;
            second = first + term[i] * factor[2];
            first = term[i] * factor[1];
        }
        second += third / BASE;
        first += second / BASE;
        product[4] = third % BASE;
        product[3] = second % BASE;
        product[2] = first % BASE;
        product[1] = first / BASE;
        int leadingZeros = product[1] == 0 ? 1 : 0;
        term[0] += factor[0] + 1 - leadingZeros;
        System.arraycopy(product, 1 + leadingZeros, term, 1, term.length - 1);
    }

    private static void split(double value, long[] digits) {
        if (!Double.isFinite(value)) {
            digits[0] = NOT_FINITE;
            digits[1] = value < 0 ? 0 : 1;
            digits[2] = value > 0 ? 0 : 1;
            digits[3] = 0;
            digits[4] = 0;
            return;
        }
        long bits = Double.doubleToRawLongBits(value);
        long sign = (bits >> (Long.SIZE - 1)) | 1;
        int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT);
        long leadingOne = exponent == Math.getExponent(value) ? Long.MIN_VALUE : 0;
        long significand = leadingOne | (bits << (Long.SIZE - FRACTION_BITS) >>> 1);
        int bin = Math.floorDiv(exponent, DIGIT_BITS);
        int firstBits = exponent - bin * DIGIT_BITS + 1;
        long rest = significand << firstBits;
        digits[0] = value == 0 ? ZERO : bin;
        digits[1] = sign * (significand >>> (Long.SIZE - firstBits));
        digits[2] = sign * (rest >>> (Long.SIZE - DIGIT_BITS));
        digits[3] = sign * (rest << DIGIT_BITS >>> (Long.SIZE - DIGIT_BITS));
        digits[4] = sign * (rest << (2 * DIGIT_BITS) >>> (Long.SIZE - DIGIT_BITS));
    }
}
