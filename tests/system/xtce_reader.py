"""Reads and writes packets by an XTCE file alone. It knows only what `kestrel export` uses of XTCE.

It also holds the file to the order of elements that XTCE 1.2's schema has, and to its rules for names.
Like space_packet_parser, it knows only an enumeration's listed values. Like Yamcs, it writes a fixed value
in the byte order of the argument before.
"""

import operator
import re
import struct
from xml.etree import ElementTree

NAMESPACE = "{http://www.omg.org/spec/XTCE/20180204}"
ORDER = (
    "TelemetryMetaData CommandMetaData ParameterTypeSet ParameterSet ContainerSet ArgumentTypeSet "
    "MetaCommandSet LongDescription UnitSet IntegerDataEncoding FloatDataEncoding BinaryDataEncoding "
    "EnumerationList ValidRangeSet ArgumentList CommandContainer EntryList BaseContainer "
    "LocationInContainerInBits IncludeCondition ParameterInstanceRef ComparisonOperator Value"
).split()
MAY_BE_EMPTY = "UnitSet", "EntryList"
OPERATORS = {"==": operator.eq, ">=": operator.ge, "<=": operator.le}


def size_of(kind):
    return int(kind.findtext(".//SizeInBits/FixedValue") or encoding_of(kind).get("sizeInBits"))


def encoding_of(kind):
    return next(child for child in kind if child.tag.endswith("DataEncoding"))


def places(kind, first):
    """Of its bits from the highest down, as (byte, bit). Little-endian ones count up from a byte's lowest."""
    span = range(first, first + size_of(kind))
    if encoding_of(kind).get("byteOrder") == "leastSignificantByteFirst":
        return [divmod(bit, 8) for bit in reversed(span)]
    return [(bit // 8, 7 - bit % 8) for bit in span]


def calibrate(kind, value):
    terms = kind.findall(".//Term")
    return (
        sum(float(term.get("coefficient")) * value ** int(term.get("exponent")) for term in terms)
        if terms
        else value
    )


def labels_of(kind):
    return {int(one.get("value")): one.get("label") for one in kind.iter("Enumeration")}


def holds(condition, raws):
    if condition.tag == "Condition":
        return OPERATORS[condition[1].text](raws[condition[0].get("parameterRef")], int(condition[2].text))
    assert condition.tag not in (one.tag for one in condition)
    assert len(condition) > 1 or not condition.tag.endswith("Conditions")
    return (any if condition.tag == "ORedConditions" else all)(holds(one, raws) for one in condition)


class Xtce:
    def __init__(self, file):
        self.root = ElementTree.parse(file).getroot()
        for element in self.root.iter():
            assert element.tag.startswith(NAMESPACE)
            element.tag = element.tag.removeprefix(NAMESPACE)
        for element in self.root.iter():
            ranks = [ORDER.index(child.tag) for child in element if child.tag in ORDER]
            names = [child.get("name") for child in element if child.get("name") is not None]
            assert ranks == sorted(set(ranks)) and len(names) == len(set(names))
            assert all(re.fullmatch(r"[^./:\[\] ]+", name) for name in names)
            assert len(element) or not element.tag.endswith(("Set", "List")) or element.tag in MAY_BE_EMPTY
        self.types = self.named("*/ParameterTypeSet/*") | self.named("*/ArgumentTypeSet/*")
        self.parameters = self.named(".//Parameter")
        self.containers = self.named(".//SequenceContainer")
        self.commands = self.named(".//MetaCommand")

    def named(self, path):
        return {one.get("name"): one for one in self.root.findall(path)}

    def unit(self, parameter):
        return self.types[self.parameters[parameter].get("parameterTypeRef")].findtext("UnitSet/Unit")

    def decode(self, packet):
        """Gives the container's stream, and the values by the names of their signals."""
        raws, values, reached, end = {}, {}, 0, 0
        container = self.containers["CCSDSPacket"]
        while True:
            for entry in container.find("EntryList"):
                if not all(holds(one, raws) for one in entry.findall("IncludeCondition")):
                    continue
                parameter = self.parameters[entry.get("parameterRef")]
                kind = self.types[parameter.get("parameterTypeRef")]
                first = int(entry.findtext("LocationInContainerInBits/FixedValue") or reached)
                bits = "".join(str(packet[byte] >> bit & 1) for byte, bit in places(kind, first))
                raw, reached = int(bits, 2), first + len(bits)
                end = max(end, reached)
                if encoding_of(kind).tag != "IntegerDataEncoding":
                    raw = raw.to_bytes(len(bits) // 8, "big")
                if encoding_of(kind).tag == "FloatDataEncoding":
                    (raw,) = struct.unpack(">f" if len(bits) == 32 else ">d", raw)
                if encoding_of(kind).get("encoding") == "twosComplement":
                    raw -= int(bits[0]) << len(bits)
                raws[parameter.get("name")] = raw
                labels = labels_of(kind)
                values[parameter.get("shortDescription")] = labels[raw] if labels else calibrate(kind, raw)
            heirs = [
                one
                for one in self.containers.values()
                for base in one.findall(f"BaseContainer[@containerRef='{container.get('name')}']")
                if all(
                    raws[rule.get("parameterRef")] == int(rule.get("value"))
                    for rule in base.iter("Comparison")
                )
            ]
            if not heirs:
                assert end == 8 * len(packet)
                return container.get("shortDescription"), values
            (container,) = heirs

    def encode(self, name, **given):
        command, packet, reached = self.commands[name], bytearray(), 0
        kinds = {one.get("name"): self.types[one.get("argumentTypeRef")] for one in command.iter("Argument")}
        assert kinds.keys() == given.keys()
        swapped = False
        for entry in command.find("CommandContainer/EntryList"):
            first = int(entry.findtext("LocationInContainerInBits/FixedValue") or reached)
            if entry.tag == "FixedValueEntry":
                raw = int(entry.get("binaryValue"), 16)
                span = range(first, first + int(entry.get("sizeInBits")))
                spots = [(bit // 8, 7 - bit % 8) for bit in span]
                if swapped and (span.start | span.stop) % 8:
                    spots = [divmod(bit, 8) for bit in reversed(span)]
            else:
                kind = kinds[entry.get("argumentRef")]
                raw, spots = self.raw_of(kind, given[entry.get("argumentRef")]), places(kind, first)
                swapped = encoding_of(kind).get("byteOrder") == "leastSignificantByteFirst"
            for weight, (byte, bit) in enumerate(reversed(spots)):
                packet.extend(bytes(max(byte + 1 - len(packet), 0)))
                packet[byte] = packet[byte] & ~(1 << bit) | (raw >> weight & 1) << bit
            reached = first + len(spots)
        return bytes(packet)

    @staticmethod
    def raw_of(kind, value):
        for limits in kind.iter("ValidRange"):
            if not float(limits.get("minInclusive")) <= value <= float(limits.get("maxInclusive")):
                raise ValueError(value)
        if isinstance(value, str):
            return {label: raw for raw, label in labels_of(kind).items()}[value]
        value = calibrate(kind, value)
        if encoding_of(kind).tag == "FloatDataEncoding":
            value = struct.pack(">f" if size_of(kind) == 32 else ">d", value)
        return int.from_bytes(value, "big") if isinstance(value, bytes) else round(value)
