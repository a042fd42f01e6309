# cpp-host-is-gone-in-the-programs-destructor

**Found by** a tester (a model), at f356a0b0.

**How it showed.** A C++ program that made a last `check` in its destructor died of SIGSEGV, although the header says that the host outlives it.

**Cause.** The host was a local of the function that serves the node, and so was a plant's.

**Fix.** A program is given a stand-in that lasts as long as the process, with its own copy of the vehicle. After the end its checks still count.

**Cost.** One more virtual call for each callback and request, and a copy of the vehicle.

**Test.** `test_a_cpp_program_may_use_its_host_in_its_destructor`, for a node and a plant.
