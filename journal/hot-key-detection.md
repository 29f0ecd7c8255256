# Finding hot keys: a stratified sample, and a safety net

**The problem.** The profile runs before every join, skewed or not, so it must be nearly free. It must find every key
whose *input* could overload a worker, wherever in the files it sits. It need not find keys that are heavy only in
*output*: a bucket counts its keys exactly, and passes those on to the next round.

**Options.** One task's 2.1 million keys, nearly all distinct, with planted keys on 1%, 0.1%, 0.01% and 0.0025% of the rows
(about 20,970, 2,100, 210 and 52). CPU time, hashing included, on a busy machine.

| | ns a row, first run | fourth run | sent to the driver | found |
| --- | --- | --- | --- | --- |
| DataSketches `LongsSketch`, 8,192 cells, every row | 40 | 24 | 62 kB | 20,568 and 1,856 |
| the same, 65,536 cells | 33 | 27 | 153 kB | 20,863, 2,151 and 171 |
| one row in 16, sorted and counted | 41 | 5.5 | three keys | 20,608, 2,240 and 160 |

Reading only the first batch of each file was not tried: a file sorted by key or by time hides its hot keys from it.

The sample finds what the large sketch finds at a fifth of the warm cost, and its answer is so small that it needs no
merging on the executors: 3,000 tasks' sketches would have been 450 MB, and a stage of their own. The row is drawn afresh
in each stride of 16, so a run of 32 equal keys is always seen and no periodic pattern can hide.

**Wrong guess.** We expected the sample to win from the first run. It does not, presumably because the JDK's sort is a
large method that is slow to compile.

**Two later steps**, from profiles of whole jobs on 32 cores. On `uniform` 10 the profile took 33-36 CPU seconds of about 500.
Reading only one row group in up to eight neighbours, where a task has enough of them, brought that to 20-29; a run of equal
keys is then sure to be seen only if it fills half a scan task, which is still far below what the load promise needs. Most of
what remained was the sort, running before it was compiled (6-17 s), so repeats are now counted in a hash table. That last
step was not timed by itself. The stride now starts at 4, and doubles whenever 32,768 samples are held.

**What a sample cannot see** is a hot key's few partners. So each frequent key is assumed to have as many partners as the
sample could have missed. Calling a key hot by mistake makes no wrong tiles, because those are laid out later from exact
counts ([tiles-from-exact-counts](tiles-from-exact-counts.md)); but on a large cluster it [is not free](scale.md).

So only the 64 heaviest keys get that benefit of the doubt. Two runs each, on one machine that was nearly idle:

| | hot keys at first | seconds | user CPU |
| --- | --- | --- | --- |
| `lopsided` 1, where no key has two partners: before | 907 | 5.4, 4.5 | 53, 57 |
| after | 73 | 4.4, 3.7 | 42, 42 |
| 500 keys of 10,000 x 48 rows, made to suffer from it: before | 500 | 4.3, 4.6 | 45, 52 |
| after | fewer; the rest take a second round of 0.3 s | 4.3, 4.3 | 48, 46 |

**Where the bars are.** A key is hot above 1/32 of a core's share of the load, or half a task's rows. A bucket passes a key
on at twice that load, so that an estimate which is off by less than a factor of two does not cost a round.
