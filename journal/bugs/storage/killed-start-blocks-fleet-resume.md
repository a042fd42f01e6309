# killed-start-blocks-fleet-resume

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** A fleet that was killed as a vehicle began its record could not be resumed.

**Cause.** Only an empty record counted as none, and the first chunk takes several writes.

**Fix.** So does one that ends before its first chunk does. A fleet that has only such records resumes too, which the first fix forgot. **Cost.** None.

**Test.** `test_a_fleet_resumes_beside_a_vehicle_that_was_killed_as_it_began_its_record`.
