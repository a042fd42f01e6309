# A state was silently not saved, or not restored (closed)

**Found by** model testers, at 0.8.0.

**How it showed.** Runs without faults passed. After a power cycle all replicas were in step with the same wrong state, or none could start:

| state | cause |
| --- | --- |
| In Python, with a dict in the class's body. | Only `vars(state)` was saved. |
| In Python, with any member called `load`. | Saving and loading each decided alone whether the state had its own methods. |
| A frozen dataclass, or one that derives from `deque`. | The first refused a new `__dict__`. The second keeps its contents elsewhere. |
| In Python, with an attribute that the checkpoint's program did not have. | The image replaced all attributes, and the next `apply` threw. |
| In C++, with a `std::optional`. Here sound replicas were said to differ. | The idle bytes of a union came from the stack. |

**Fix.** The invariant is that no image is sent unless it restores the state. `Keeper` has each image loaded into a new state and saved again, in all three languages, and the replica fails if the bytes differ.
It does so at every checkpoint, since the first image is often still the empty state's.

That cannot see what was never in the image. So Python also compares what the class holds with what it held before any input, and refuses a checkpoint that lacks an attribute of a new state.
An image lists the attributes that `apply` has deleted, to tell the two apart. GCC refuses a plain struct with a union or a pointer in it, which is just what `std::bit_cast` cannot make in a constant expression.

A model tester found three flaws in the first fix. In C, a member that `load` forgot kept its live value and so passed; a reset must now give the first image again.
What `pickle` refuses, or takes by its name, never seemed to change, such as a dict with a lambda or a nested class. And a look-up in a constant `defaultdict` did seem to. `_Describer` now sees to those.

| other option | why not |
| --- | --- |
| Refuse every list or dict in a class's body. | A constant table there is sound, and common. |
| Copy those into each state. | A large table would no longer fit `bytes`, and `State.table` would still bypass the copy. |
| Give a gained attribute its first value. | The state would not be the result of all the inputs. |
| Prove the image in the live state. | A program may hold a pointer into it. C has no other, so there it is done in place. |
| Stop comparing the images of a struct with a union. | A faulty `apply` would go unseen. |

**Cost.** A checkpoint takes one more load and save, except in firmware. A C++ state with a union needs `save` and `load`. If its constructor is no constant expression, or the compiler is not GCC, it is not refused.
A checkpoint of 0.8.0, of a Python state that had deleted an attribute of `__init__`, is taken for another layout.

**Test.** [`test_true_state.py`](../../../tests/system/state/test_true_state.py), from `test_a_plain_python_state_comes_back_whole` on.
