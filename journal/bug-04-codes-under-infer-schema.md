# Under `inferSchema`, a statement makes numbers of codes

**Found by** an independent test of the clients.

**How it showed.** In a batch's statement, the id `12E3` equalled `12000`, `+4915112345` lost its plus, and the versions `1.1` and `1.10` became one group. Stock Spark gives the same answers.
Without `inferSchema`, the greatest of the days `31122026` and `01012027` was the first, and `max(trim(LEADING '0' FROM v))` of `09` and `10` was `9`.

**Cause.** Spark has chosen the types before [the survey](bug-04-batch-reads-text-unchecked.md), which can only refuse a value, and refused just those with leading zeros. Digits of one width may be ordered, and that mark survives most functions.

**Attempt.** We refused an exponent without a fraction or a sign, and a plus before ten digits or more. An independent test then found `1e6` refused in JSON and in a column of measurements, so we took that back.

**Still open.** Each other rule that we considered refuses ordinary work.

| option | what it would refuse |
| --- | --- |
| Take the rule of `join`, for which a column with `1.1` and `1.10` is text. | Prices such as `1.5` and `3.10`. That refusal existed, and was removed as needless. `join` can read them as text, but a statement's type is already fixed. |
| Order no digits, or none with leading zeros. | `day >= '20240201'`, or `hour >= '09'`. |
| Drop the width at every function and union. | `substr(day, 1, 6) >= '202402'`, and a union of two such tables. |

**Test.** Three expected failures in `StatementInputsTest`. `aNumberMayHaveAnExponent` guards against the attempt.
