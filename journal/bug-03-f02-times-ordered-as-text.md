# A spreadsheet's times, and figures in JSON strings, were ordered as text

**Found by** an independent test of the input formats. The column of figures and words (K18) was known before.

**How it showed.** Under `shown_at <= clicked_at`, `1/5/2027 9:05` was later than `1/5/2027 10:15`, so the wrong pair was committed. So it was for the JSON strings `"9.50"` and `"10.50"`, for `9` and `10` beside `unknown`, for the folders `d=2027-1-9` and `d=2027-1-10`, and under `max_by` with three arguments.

**Cause.** The refusal depended on a pattern of known spellings, which one word in the column switched off. JSON and partition folders had no check.

**Fix.** The pattern is gone. `TextValues` counts digits and letters, for all three sources. [The design](inferred-text.md) has the options.

**Test.** `InferredTextTest`.

**Cost.** Text such as `Room 9` needs `schema` before it is ordered. At first [far more did](bug-03-new-ordinary-text-refused.md).
