"""An emulated Cortex-M4 that counts the instructions of each step: one or more calls into the firmware."""

import subprocess
from collections import Counter
from functools import cache, lru_cache
from pathlib import Path

import unicorn
from unicorn import arm_const as arm

RETURN, FLASH, RAM, ARENA, STACK, CALL, END = 0x100, 0x1000, 0x100000, 0x200000, 0x380000, 0x390000, 0x400000
DOORBELL = 0x3F0000  # tape_ports.hpp writes it at each command to a controller
STACK_BYTES = 0x10000
ARENA_BYTES = STACK - STACK_BYTES - ARENA
FLASH_LINE_BYTES, CACHED_LINES = 16, 64
PAINT = b"\xa5"
ARGUMENTS = (arm.UC_ARM_REG_R0, arm.UC_ARM_REG_R1, arm.UC_ARM_REG_R2, arm.UC_ARM_REG_R3)


def output(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class Processor:
    def __init__(self, firmware: Path, counts: bool = True) -> None:
        lines = (line.split() for line in output("arm-none-eabi-nm", "--extern-only", firmware).splitlines())
        self.symbols = {name: int(address, 16) for address, _, name in lines}
        self.core = unicorn.Uc(unicorn.UC_ARCH_ARM, unicorn.UC_MODE_THUMB | unicorn.UC_MODE_MCLASS)
        self.core.ctl_set_cpu_model(arm.UC_CPU_ARM_CORTEX_M4)
        self.core.mem_map(0, END)
        self.core.mem_write(FLASH, firmware.with_suffix(".bin").read_bytes())
        self.core.mem_write(STACK - STACK_BYTES, PAINT * STACK_BYTES)
        self.blocks: list[tuple[int, int]] = []  # that this step ran: address and size
        self.replied: int | None = None  # how many of them by its last command
        self.addresses_in = cache(self._addresses_in)
        if counts:
            self.core.hook_add(unicorn.UC_HOOK_BLOCK, lambda _, at, size, __: self.blocks.append((at, size)))
            self.core.hook_add(unicorn.UC_HOOK_MEM_WRITE, self._on_command, begin=DOORBELL, end=DOORBELL + 3)

    def _on_command(self, *_: object) -> None:
        self.replied = len(self.blocks)

    def _addresses_in(self, block: tuple[int, int]) -> list[int]:
        start, size = block
        code = self.core.mem_read(start, size)
        addresses, offset = [], 0
        while offset < size:
            addresses.append(start + offset)
            offset += 4 if code[offset + 1] >= 0xE8 else 2  # Thumb-2's first halfword gives the width
        return addresses

    def begin_step(self) -> None:
        self.blocks, self.replied = [], None

    def call(self, function: str, tape: bytes, *arguments: int) -> int:
        """Calls `function` with a pointer to `tape`, and then `arguments`."""
        self.core.mem_write(CALL, tape)
        for register, value in zip(ARGUMENTS, (CALL, *arguments), strict=False):
            self.core.reg_write(register, value)
        self.core.reg_write(arm.UC_ARM_REG_SP, STACK)
        self.core.reg_write(arm.UC_ARM_REG_LR, RETURN | 1)
        self.core.emu_start(self.symbols[function] | 1, RETURN)
        return int(self.core.reg_read(arm.UC_ARM_REG_R0))

    def instructions(self, blocks: int | None = None) -> int:
        """How many this step took, or its first so many blocks."""
        return sum(map(len, map(self.addresses_in, self.blocks[:blocks])))

    def visits(self, blocks: int | None = None) -> Counter[int]:
        """How often this step ran the instruction at each address."""
        return Counter(address for block in self.blocks[:blocks] for address in self.addresses_in(block))

    def flash_reads(self) -> int:
        """How many lines of code this step had to fetch, through a cache that began empty."""
        fetch = lru_cache(CACHED_LINES)(lambda line: line)
        for start, size in self.blocks:
            for line in range(start // FLASH_LINE_BYTES, (start + size - 1) // FLASH_LINE_BYTES + 1):
                fetch(line)
        return fetch.cache_info().misses

    def stack_used(self) -> int:
        return len(self.core.mem_read(STACK - STACK_BYTES, STACK_BYTES).lstrip(PAINT))
