"""Sums async-profiler's collapsed stacks by phase of the join, and by evenjoin's innermost method. harness/profile calls it."""

import re
import sys
from collections import Counter
from functools import cache
from pathlib import Path

UNITS = {"cpu": ("CPU seconds", 1e9), "alloc": ("MB", 1e6)}
METHODS_SHOWN = 12

# All the work under these frames is theirs, although it decodes pages like any other scan.
WHOLE_PHASES = {
    "collector": r"GangWorker::|WorkerThread::|VMThread::",
    "compiler": r"CompileBroker::",
    "sample, measure, probe": r"FileProfile|PageMeasurement|DictionarySampler|stream/PartnerCounts|ParquetSizeEstimator",
}
# Otherwise the innermost frame that matches decides.
PHASES = {
    "file read": r"scan/(ColumnChunkInput|InputParquetFile)",
    "decompress": r"scan/Decompressor",
    "decode": r"storage/scan/",
    "Spark's reader": r"datasources/parquet/|rows/RowBatcher",
    "shuffle write": r"ShuffleWriter\.|Frame\.writeTo",
    "route, pack": r"shuffle/(Mapper|Router|PartitionBuffer)",
    "fetch": r"ShuffleBlockReader|ShuffleBlockFetcherIterator|Frame\.readFrom",
    "partition": r"(Radix|Grace)Partitioner",
    "build, look up": r"core/stream/",
    "spill": r"join/SpillFile",
    "compress": r"parquet/PageCompressor",
    "file write": r"parquet/FileWriter|storage/(store|commit)/",
    "encode": r"storage/parquet/\w*(Encoder|Encoding|TileWriter)",
    "gather": r"storage/parquet/(ResultWriter|PairWriter|Shredder)",
    "join": r"core/join/",
}


@cache
def whole_phase_of(frame: str) -> str:
    return first_match(WHOLE_PHASES, frame)


@cache
def phase_of(frame: str) -> str:
    return first_match(PHASES, frame)


def first_match(patterns: dict[str, str], frame: str) -> str:
    return next((name for name, pattern in patterns.items() if re.search(pattern, frame)), "")


def main(event: str, stacks: Path) -> None:
    unit, scale = UNITS[event]
    phases: Counter[str] = Counter()
    kernel: Counter[str] = Counter()
    methods: Counter[str] = Counter()
    for line in stacks.read_text().splitlines():
        stack, amount = line.rsplit(" ", 1)
        frames = stack.split(";")[::-1]
        phase = next(filter(None, [*map(whole_phase_of, frames), *map(phase_of, frames)]), "start, driver, other")
        phases[phase] += int(amount)
        if frames[0].endswith("_[k]"):
            kernel[phase] += int(amount)
        if own := next((frame for frame in frames if frame.startswith("io/evenjoin/")), None):
            methods[re.sub(r".*/|_\[.]$", "", own)] += int(amount)

    print(f"| phase | {unit} | in the kernel |\n| --- | ---: | ---: |")
    for phase, total in phases.most_common():
        print(f"| {phase} | {total / scale:.1f} | {kernel[phase] / scale:.1f} |")
    print(f"| all | {sum(phases.values()) / scale:.1f} | {sum(kernel.values()) / scale:.1f} |")
    print(f"\n| method | {unit} |\n| --- | ---: |")
    for method, total in methods.most_common(METHODS_SHOWN):
        print(f"| {method} | {total / scale:.1f} |")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
