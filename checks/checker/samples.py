"""Records of every type. The model holds their data in the generic form of RFC 3597."""

from pathlib import Path
from typing import NamedTuple


class Sample(NamedTuple):
    kind: str
    number: int
    data: bytes
    words: str
    sound: bool


def _read(line: str) -> Sample:
    number, digits, kind, words = line.lstrip("?= ").split(" ", 3)
    return Sample(kind, int(number), bytes.fromhex(digits.strip("-")), words, line[0] != "?")


_LINES = Path(__file__).with_suffix(".txt").read_text().splitlines()
SAMPLES = [_read(line) for line in _LINES if line[0] not in "#="]
_READ = [_read(line) for line in _LINES if line[0] != "#"]
NUMBERS = {sample.kind: sample.number for sample in SAMPLES}
_MNEMONICS = {f"TYPE{number}": kind for kind, number in NUMBERS.items()}


def mnemonic(kind: str) -> str:
    """A ticket may give its type by number."""
    return _MNEMONICS.get(kind, kind)


def generic(data: bytes) -> str:
    return f"\\# {len(data)} {data.hex()}".rstrip()


def data_of(words: str) -> bytes:
    return bytes.fromhex("".join(words.split(" ")[2:]))


_GENERIC = {(sample.kind, sample.words): generic(sample.data) for sample in _READ}
_WORDS = {(sample.kind, generic(sample.data)): sample.words for sample in SAMPLES}


def from_words(record: str) -> str:
    """A record as a gateway showed it, in the model's form. Words that BIND lacks stay."""
    *head, words = record.split(" ", 4)
    if head[3] == "DS" and words[0].isdigit():
        tag, algorithm, kind, digits = words.split(" ", 3)
        data = int(tag).to_bytes(2) + bytes([int(algorithm), int(kind)]) + bytes.fromhex(digits)
        words = generic(data)
    known = generic(data_of(words)) if words.startswith("\\#") else _GENERIC.get((head[3], words))
    return " ".join([*head, known or words])


def in_words(record: str) -> str:
    *head, data = record.split(" ", 4)
    return " ".join([*head, _WORDS.get((head[3], data), data)])
