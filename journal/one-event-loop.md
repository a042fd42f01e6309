# One event loop

**Problem.** Six places built their own `poll` or `epoll` sets, and matched the results to their owners by index: the acceptor, the launcher, the plant, a node's
wait for its first turn, the bus's watch on its nodes, and a campaign's workers. `ProcessCrew` both took turns and supervised processes, in 870 lines.

| option | verdict |
| --- | --- |
| Boost.Asio or libuv | By their manuals and sources, both make a watched descriptor non-blocking. A node waits for its turn in a blocking read, which saves a system call a turn. Not built. |
| libev with `epoll` | The launcher forks nodes that close every descriptor, and the bus is forked with its acceptor. Each would have to repair the loop. Not built. |
| **libev with `poll`** | Taken, as `os::EventLoop`. It keeps nothing in the kernel, and no set has more than a few hundred descriptors. The bus's watch on its nodes, which forks nothing, later went back to `epoll`. |
| One loop for the whole bus process | A node's socket must be left alone in its turn, while the acceptor must still answer `status`. So each has its own loop. |

Debian's `libev.a` is not position-independent, so `libkestrel` links the shared one.

`ProcessCrew` now only takes turns, and `Supervisor` does the rest. Turns in shared memory do not pass through the loop.

**Wrong guesses.** We expected fewer lines. The callers lost about as many as the wrapper and the new interface added, or fewer. We also expected the loops that sleep and try again to go.
They wait for a file lock, a refused connection or a traced thread, for which there is no descriptor, so they stay.
Those that wait a limited time for a lock share `os::retry`.
