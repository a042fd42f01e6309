import itertools
from collections.abc import Iterator
from typing import NamedTuple

from .search import put, search


class Disk(NamedTuple):
    holds: bool = False
    witness: bool = True
    absent: bool = False  # from some founding since the message's era
    era: int = 0  # the last that its computer has taken up
    barred: bool = False
    closed: bool = False


class Computer(NamedTuple):
    disk: Disk = Disk()
    shelf: tuple[Disk, ...] = ()  # a copy of its disk, if that is one of the f that may be lost
    running: bool = True  # it has a log of the era at work
    old: bool = False  # and not in a view since
    heard: bool = False  # by the last founding
    juror: bool = False
    lacked: bool = False  # by its inventory as a juror
    synced: bool = False  # the message in its own era, at some time
    barred: bool = False  # at some time, since it was last lost


class World(NamedTuple):
    computers: tuple[Computer, ...]
    era: int = 0
    losses: int = 0
    accepted: bool = False
    closed: bool = False


BLANK = Disk(witness=False, era=-1)


def endings(n: int, restarts: int, losses: int, off: str | None = None) -> tuple[int, list[str] | None]:
    """An era's end beside missing computers. Can its last message be both closed out and accepted?

    The disks of f computers may be replaced by blank ones or by any earlier copy, and be put back. A restart
    finds at most f computers missing or old.
    """
    f = n // 2

    def restart(world: World, heard: tuple[int, ...]) -> World | None:
        missing = n - len(heard)
        if missing + sum(world.computers[c].old for c in heard) > f and off != "stated limit":
            return None
        blanks = sum(world.computers[c].disk.era < 0 for c in heard)
        if missing and len(heard) - blanks < n - f:
            return None
        in_doubt = missing and blanks and off != "a blank and a missing disk may hide a founding"
        shown = world.era + 1 if in_doubt else max(world.computers[c].disk.era for c in heard)
        keeps = missing == f or off == "a founding that may hide an old disk ends its witness"

        def found(one: Computer) -> Computer:
            absent = one.disk.absent or one.disk.era < shown
            disk = one.disk._replace(witness=one.disk.witness and keeps, absent=absent, era=world.era + 1)
            juror = one.disk.witness or (one.disk == BLANK and off == "a blank disk is no witness")
            return one._replace(disk=disk, running=True, old=False, heard=True, juror=juror, lacked=False)

        computers = (
            found(one) if c in heard else one._replace(running=False, heard=False, juror=False, lacked=False)
            for c, one in enumerate(world.computers)
        )
        return world._replace(computers=tuple(computers), era=world.era + 1)

    def is_safe(answers: tuple[Computer, ...]) -> bool:
        disks = [one.disk for one in answers]
        if any(disk.closed or (disk.barred and off != "one bar disputes an entry") for disk in disks):
            return False
        all_count = len(answers) == n or off == "an absentee's copy does not count"
        counted = [one.disk for one in answers if all_count or (one.running and not one.disk.absent)]
        return sum(disk.holds and not disk.barred for disk in counted) > f

    def has_verdict(computers: tuple[Computer, ...]) -> bool:
        if off == "all that were heard testify":
            return sum(one.lacked for one in computers) >= n - f
        return all(one.lacked for one in computers if one.heard)

    def own_steps(world: World, one: Computer) -> Iterator[tuple[str, Computer]]:
        disk, computers = one.disk, world.computers
        if not one.running:
            witness = disk.witness and off == "a rejoin ends its witness"
            disk = disk._replace(witness=witness, absent=disk.absent or disk.era < world.era, era=world.era)
            yield "one rejoins", one._replace(disk=disk, running=True, old=False)
        elif world.era == 0:
            if disk.witness:
                yield "one syncs the message", one._replace(disk=disk._replace(holds=True), synced=True)
        elif one.juror and not disk.holds:
            yield "a juror says that it lacks it", one._replace(lacked=True)
            if has_verdict(computers):
                yield "a juror bars its place", one._replace(disk=disk._replace(barred=True), barred=True)
        if world.era > 0 and any(other.disk.holds for other in computers):
            yield "it is copied", one._replace(disk=disk._replace(holds=True))
        bars = 1 if off == "all but f bar it first" else n - f
        if sum(other.barred for other in computers) >= bars:
            yield "one closes its place", one._replace(disk=disk._replace(closed=True))
        if one.shelf and world.losses < losses:
            yield "a disk is backed up", one._replace(shelf=(one.disk,))

    def moves(world: World) -> Iterator[tuple[str, World | None]]:
        computers = world.computers
        for c, one in enumerate(computers):
            for label, after in own_steps(world, one):
                closed = world.closed or after.disk.closed
                yield label, world._replace(computers=put(computers, c, after), closed=closed)
            for disk in (*one.shelf, BLANK) if one.shelf and world.losses < losses else ():
                after = one._replace(
                    disk=disk, shelf=(one.disk,), running=False, old=disk != BLANK, juror=False, barred=False
                )
                label = "one gets an old disk" if after.old else "one gets a blank disk"
                yield label, world._replace(computers=put(computers, c, after), losses=world.losses + 1)
        for size in range(n - f, n + 1):
            for some in itertools.combinations(range(n), size):
                if world.era < restarts:
                    yield f"a restart hears {size}", restart(world, some)
                if world.era > 0 and is_safe(tuple(computers[c] for c in some)):
                    yield f"a survey of {size} accepts it", world._replace(accepted=True)

    def simplest(world: World) -> World:
        """Without what can no longer matter. Announcements accept the message as soon as they could."""
        accepted = world.accepted or sum(one.synced for one in world.computers) > f
        computers = (
            one._replace(
                synced=one.synced and not accepted and world.era == 0,
                shelf=one.shelf if world.losses < losses else (),
            )
            for one in world.computers
        )
        return world._replace(computers=tuple(sorted(computers)), accepted=accepted)

    def steps(world: World) -> Iterator[tuple[str, World]]:
        for label, after in moves(world):
            if after:
                yield label, simplest(after)

    start = World((Computer(),) * (n - f) + (Computer(shelf=(Disk(),)),) * f)
    return search(start, steps, lambda world: world.accepted and world.closed)
