"""Lists the copies in peers' folders by the format in docs/storage.md, and asks no program: disks.py PREFIXES FOLDER...

It reads the data files whose names begin with one of the prefixes, which commas separate. A frame's body is not checked.
Each copy is given as the time at which it was written. That is known only of a file's last frame, and is 0 for the others."""
import collections, contextlib, json, os, sys

HEAD = 50  # checksum, size, block, name, checksum
NAME_BYTES = {"locator": 32, "page": 17, "tile": 4}


def items(folder, file_name):
    """Yields the item of each whole frame, as `tracewell receipts` names it, and its time."""
    kind = file_name.split("s-")[0]
    with contextlib.suppress(FileNotFoundError), open(os.path.join(folder, file_name), "rb", buffering=0) as file:
        at, stat = 0, os.fstat(file.fileno())
        while len(head := os.pread(file.fileno(), HEAD, at)) == HEAD and HEAD <= (size := int.from_bytes(head[4:8], "big")) <= stat.st_size - at:
            item = f"bundle {int.from_bytes(head[8:14], 'big')}" if kind == "bundle" else f"{kind} 0x{head[14:14 + NAME_BYTES[kind]].hex()}"
            at += size
            yield item, stat.st_mtime * (at == stat.st_size)


prefixes, copies = tuple(sys.argv[1].split(",")), collections.defaultdict(list)
for folder in sys.argv[2:]:
    with contextlib.suppress(FileNotFoundError):
        found = [copy for name in os.listdir(folder) if name.startswith(prefixes) and name.endswith(".data") for copy in items(folder, name)]
        for item, written in dict(sorted(found, reverse=True)).items():  # the earliest, if the peer has it twice
            copies[item].append(written)
print(json.dumps(copies))
