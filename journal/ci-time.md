# The time of CI

## Problem

At `7a509e5`, `.ci/run` took 23 minutes on 32 cores. Its steps ran in sequence, Cargo ran 26 test executables one after another, and
the vectors, the audit and the client tests each compiled the workspace again, because `--package` selects other features.

## Where the time goes

Each figure is one run on three cores of a busy 32-core host, with the debug build.

| Step | CPU s | Longest test, s | Limited by |
|---|---:|---:|---|
| Simulations | 1,350 | 146 of CPU | The longest test, on 32 cores |
| Tests on real processes | 220 | 152 | Waiting for blocks |
| Other Rust tests | About 400 | 49 of CPU | |
| Client tests, five at once | | 95; 363 in all | Waiting for blocks |
| Short audit | 440 | 238 | Waiting for blocks |

All of these together need about 80 s of 32 cores, so after the build the limit is the audit's four minutes.

## Options

| Option | Result |
|---|---|
| nextest, with the longest tests first | Chosen. The Rust tests take as long as their longest one, not the sum over the executables |
| One build, whose program and example the other steps use | Chosen. A second build would also replace the program under running tests |
| Start the client tests, the audit and the lints with the Rust tests | Chosen from 16 cores. Simulations run at nice 19, so nodes in real time keep their CPU. On three cores, the client tests, and then the tests on real processes, passed beside them |
| Fewer cases in the slow tests | Not built: it would weaken them, and the audit takes longer anyway |

The quick profile has 1,240 of 1,329 tests, and took 120 s on those three cores. The first guess was that omitting simulations and real
processes would suffice. Without the model checks too, that left 159 s, much of it in tests that wait for the disk.

The fuzz targets were in no check, and no longer compiled.
