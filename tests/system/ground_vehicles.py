"""A small vehicle whose radio takes commands of several sizes."""

LONG = bytes(range(256))
KINDS = {"classic": "", "fd": "data_bitrate = 4_000_000", "stock": 'hardware = {adapter = "stock"}'}
VEHICLE = """
{kind}
bound = {{crashes = 1}}
classes = {{control = 100}}
node = [{{name = "a", role = "computer"}}, {{name = "b", role = "computer"}},
        {{name = "c", role = "computer"}}, {{name = "radio"{radio}}}]

[[stream]]
name = "level"
sender = "radio"
class = "control"
bytes = 4
period_ms = 50

[[stream]]
name = "order"
sender = "radio"
class = "control"
bytes = 10
period_ms = 20
ground = true
apid = 100
signals = [{{name = "gain", start_bit = 0, bits = 16, type = "signed", scale = 0.5}},
           {{name = "count", start_bit = 16, bits = 64}}]

[[stream]]
name = "ping"
sender = "radio"
class = "control"
bytes = 0
period_ms = 20
ground = true
apid = 101

[[stream]]
name = "long"
sender = "a"
class = "control"
bytes = 256
period_ms = 200
ground = true
apid = 102
"""


def write_vehicle(folder, kind="classic", radio=""):
    """`radio` is one more key for that node."""
    file = folder / "vehicle.toml"
    file.write_text(VEHICLE.format(kind=KINDS[kind], radio=radio and f", {radio}"))
    return file
