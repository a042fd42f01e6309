"""Exhaustive search of a small model. Hashes and nonces are ideal, and there is no time.

Any frame that was ever sent can reach any node at any later moment, or never. That covers cuts, pauses and
stale mailboxes. Each model takes `off`, the name of one rule to leave out.
"""

import collections


def search(start, steps, breach):
    """Breadth first. Returns the number of states, and a shortest path to a breach or None."""
    came, queue = {start: None}, collections.deque([start])
    while queue:
        state = queue.popleft()
        if breach(state):
            path = []
            while came[state]:
                state, label = came[state]
                path.append(label)
            return len(came), path[::-1]
        for label, after in steps(state):
            if after not in came:
                came[after] = (state, label)
                queue.append(after)
    return len(came), None


def put(items, index, value):
    return items[:index] + (value,) + items[index + 1 :]


def prefixes(log):
    return (log[:n] for n in range(1, len(log) + 1))
