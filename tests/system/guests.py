"""Boots Debian's kernel under QEMU, to try real CAN drivers without touching this machine's.

The guest runs in virtual time, by its count of instructions. All its files are in memory, since to wait
for a real disk would let that time run on. So nothing in it depends on this machine's speed or load.
"""

import os
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

KERNEL = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "kestrel-guest-kernel"
MODULES = """virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_blk
    can can-raw can-dev vcan vxcan sja1000 kvaser_pci""".split()
INIT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
export PATH=/usr/local/bin:/usr/bin:/bin
mount -t devtmpfs dev /dev; mount -t proc proc /proc; mount -t sysfs sys /sys
for module in {" ".join(MODULES)}; do insmod /modules/$module.ko; done
cd /out && sh /in/script > script.log 2>&1
echo $? > status
tar cf /dev/vda . && sync
poweroff -f
"""


class Guest:
    def __init__(self, folder):
        assert (KERNEL / "boot").is_dir(), "the guest's kernel is missing; run scripts/setup --test"
        self.folder, self.root = folder, folder / "root"
        for name in "bin dev proc sys tmp in out modules".split():
            (self.root / name).mkdir(parents=True)
        for module in MODULES:
            shutil.copy(next(KERNEL.rglob(f"{module}.ko")), self.root / "modules")
        self.add(shutil.which("busybox"), "/bin/busybox")
        # Under another name, since the shell would take `ip` for busybox's, which knows nothing of CAN.
        self.add_program(shutil.which("ip", path="/usr/sbin:/sbin:/usr/bin"), "/usr/local/bin/ip2")

    def add(self, file, place=None):
        copy = self.root / str(place or file).lstrip("/")
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(file, copy)

    def add_program(self, file, place=None):
        """With the libraries that it needs."""
        self.add(file, place)
        for library in re.findall(r"(/.+) \(0x", subprocess.check_output(["ldd", file], text=True)):
            self.add(library)

    def add_python(self, path):
        """With all that `import kestrel` needs, when PYTHONPATH is `path`."""
        listing = "import kestrel, sys\nfor one in sys.modules.values():\n"
        listing += " for key in '__file__', '__cached__': print(getattr(one, key, ''))"
        files = subprocess.check_output(
            ["/usr/bin/python3", "-c", listing], env={"PYTHONPATH": path}, text=True
        )
        self.add_program("/usr/bin/python3")
        for file in filter(os.path.isfile, files.splitlines()):
            (self.add_program if file.endswith(".so") else self.add)(file)

    def run(self, script, cards=0):
        """Runs a shell script in /out, and returns a copy of that folder. The CAN cards share one cable."""
        self.add(script, "/in/script")
        (self.root / "init").write_text(INIT)
        (self.root / "init").chmod(0o755)
        subprocess.run("find . | cpio -o -H newc --quiet > ../initrd", shell=True, cwd=self.root, check=True)
        shutil.rmtree(self.root)
        with open(self.folder / "out.tar", "wb") as drive:
            drive.truncate(256 << 20)
        command = f"""qemu-system-x86_64 -nodefaults -accel tcg -icount shift=0,sleep=off -rtc clock=vm
            -cpu Nehalem -m 768 -nic none -display none -no-reboot -serial file:console.log -initrd initrd
            -drive file=out.tar,format=raw,if=virtio,cache=unsafe
            -object can-bus,id=cable {"-device kvaser_pci,canbus=cable " * cards}""".split()
        command += ["-kernel", next(KERNEL.glob("boot/vmlinuz-*"))]
        command += ["-append", "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable cryptomgr.notests"]
        subprocess.run(command, cwd=self.folder, check=True, stdin=subprocess.DEVNULL)
        out = self.folder / "out"
        with tarfile.open(self.folder / "out.tar") as files:
            files.extractall(out)
        for name in "initrd", "out.tar":
            (self.folder / name).unlink()
        assert (out / "status").exists(), (self.folder / "console.log").read_text()
        assert (out / "status").read_text() == "0\n", (out / "script.log").read_text()
        return out
