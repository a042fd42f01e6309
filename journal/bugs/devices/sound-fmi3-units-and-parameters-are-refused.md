# sound-fmi3-units-and-parameters-are-refused

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/sound-fmi3-units-and-parameters-are-refused`.

**How it showed.** A parameter over 2^53, the version 3.0.1 and a structural parameter were each refused with an untrue message.

**Cause.** Parameters were doubles, and toml++ gives no double for such an integer. The FMI Library takes only "3.0". A structural parameter counted as computed.

**Fix.** Whole parameters keep all their bits, any other number in a file may be such an integer too, and the patch number is taken off the unpacked description. Setting a structural parameter would be a feature, so it is refused by its name, and that part of the check still fails.

**Cost.** None.

**Test.** `test_a_patch_version_runs_and_a_whole_parameter_keeps_its_bits`, `test_a_structural_parameter_is_refused_as_such`.
