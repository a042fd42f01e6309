# Reading the manual as a stranger

**Problem.** Tests run the manual's commands, but they cannot show that a newcomer understands them. So a model that had not seen the source, the tests or this journal
read the README and `docs/`, and typed each walkthrough in a scratch folder. All the labels below are model-labelled, and no person has tried the manual.

That trial is kinder than a real one. The model read every page before it finished the walkthroughs, where a person would stop at the first that made no sense.
It opened no page in a browser, and it was given a machine with the packages installed.

| walkthrough | finished unaided | what it met |
| --- | --- | --- |
| The tutorial | yes | Most lines of the verdict, of `analyze` and of a campaign's report were explained nowhere. "49.7% were held to their deadline" reads as if half were late. |
| C, Python with pytest, signals and DBC import | yes | It had to guess which variable "use `$PWD/build/release` instead" meant, and from which folder. |
| C++ | **no** | The page had no command and named no vehicle. The obvious guess, the C page's `pkg-config` line, failed in a built clone for want of an include path. |
| Devices, the reaction wheel and its FMU | yes | The page's `analyze` output was of another vehicle. Its own is not proved without `--faults crashes`. |
| CAN FD, long runs, debugging, `watch` | yes | Most runs began with "kestrel: its times are proved for…", which seems to be about Kestrel and to report a fault. |
| `diff` | yes | The first difference and the late deliveries were not those shown. |
| Replay | yes, with a wrong result | Pasted whole, the block raced with its own background job. `history` showed the run that had been in the folder before, and `step` stopped at 0.001 s and not 0.321 s. |
| A pool of three servers on one machine, with a campaign and a fleet, both smaller than printed | yes | The fleet gave one lag in ms and the next in µs. |
| The flatsat | **in part** | Its campaign failed in 1 run of 20, without warning. No CAN interface was set up, so only the simulated steps and the refusal of a missing interface were tried. |

The closed-loop walkthrough was run later, from a pip installation, and worked as printed.

## Pages that disagreed

| one said | the other | right |
| --- | --- | --- |
| Concepts: a plain device cannot be declared. | Plain devices: how to declare one. | the second |
| The record: a backup with newer disks takes time back, "a known issue". | Time: it does not. | the second |
| The protocol: the analysis need not cover a stuck log. | The analysis adds a carry. | the second |
| Replay needs only `record.kr`. | A long record also has `record.d`. | the second |
| The README had 0.94 and 1.04 ms. | The page that it cited had 0.90 and 1.06. | the second, which a script makes |

Most of these came from a feature that got its own page while an older page kept its sentence. The test of links cannot see that.

## Choices

**Explain the output's words, or rename them.** `vouch`, `carry` and `era` are keys in JSON and names in traces, which users' scripts read. So they stay, and each report now has a table that says what its lines mean.
Only messages for people were reworded.

**The changelog's table of every fix in 0.5.0** was the hardest passage to follow, and described mechanisms that have since been replaced. It is now [in this journal](fixes-in-0.5.0.md).

**Left.** The pages on the protocol and the disk log are still dense, and use many more terms than the glossary has.

## Checked alongside

| what | result |
| --- | --- |
| The stored runs of 0.1.0 to 0.5.0, and five fresh ones of 0.5.0 with an old disk, a corrupt disk and a power cycle, one of them killed | History and log were the same byte for byte. Each resumed through a replaced disk, lost no entry and passed `check`. |
| The Python and C++ examples of earlier releases, and the C++ program of their API page | They built and ran unchanged against a pip installation. |
| pip, `cmake --install --prefix`, and the unpacked Debian package | Each flew Kestrel-9's mission outside the source tree. |
| 110 variants of a vehicle, a scenario, a DBC file, a capture and a history, with other line ends, encodings and spellings | None crashed or was misread. 41 were refused with the cause. |
