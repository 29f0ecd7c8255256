package io.evenjoin.reference.verify;

import java.io.Serializable;
import java.math.BigInteger;
import java.util.List;

/**
 * An order-independent hash of a multiset of result rows: their number, and the sum of h(left columns) * g(right
 * columns), taken twice with independent 31-bit hashes. The sums are exact. Two different multisets agree on one sum
 * with a chance of about 2^-30, and on both with about 2^-60.
 *
 * <p>The product lets the reference avoid enumerating pairs. If each of some left rows matches each of some
 * right rows, then
 *
 * <pre>
 *   sum over the pairs of h(l) * g(r)  =  (sum of h(l)) * (sum of g(r))
 * </pre>
 */
record Fingerprint(BigInteger rows, BigInteger first, BigInteger second) implements Serializable {
    static final Fingerprint EMPTY = new Fingerprint(BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO);

    /** Adds up the rows of a query that gives the three sums. A sum over no rows is null, and counts as zero. */
    static Fingerprint of(List<List<String>> answer) {
        return answer.stream().map(Fingerprint::ofRow).reduce(EMPTY, Fingerprint::plus);
    }

    static Fingerprint ofRow(List<String> row) {
        List<BigInteger> sums = row.stream()
                .map(sum -> sum == null ? BigInteger.ZERO : new BigInteger(sum))
                .toList();
        return new Fingerprint(sums.get(0), sums.get(1), sums.get(2));
    }

    static String firstHalf(String hash) {
        return "(" + hash + " >> 33)::BIGINT";
    }

    static String secondHalf(String hash) {
        return "(" + hash + " & 2147483647::UBIGINT)::BIGINT";
    }

    /** The fingerprint of a Cartesian product, from those of its two sides. */
    Fingerprint times(Fingerprint other) {
        return new Fingerprint(rows.multiply(other.rows), first.multiply(other.first), second.multiply(other.second));
    }

    Fingerprint plus(Fingerprint other) {
        return new Fingerprint(rows.add(other.rows), first.add(other.first), second.add(other.second));
    }
}
