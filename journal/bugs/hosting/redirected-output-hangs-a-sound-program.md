# redirected-output-hangs-a-sound-program: the library waited on the wrong file

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** Two programs that appended their output to one file were dropped as hung.

**Cause.** Before each callback the library waits until descriptors 1 and 2 hold nothing unread. After a redirection that never came.

**Fix.** It asks its own copies of the launcher's pipes.

**Cost.** Two descriptors.

**Test.** `test_dying_programs.py`: `test_a_program_may_send_its_output_to_a_file_that_others_write`.
