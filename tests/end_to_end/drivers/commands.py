"""Those steps of client_rules.py that `weir pub` and `weir sub` can take. Its first argument is the program.

Under the name "csv" it sends a table, whose columns are named for their types.
"""

import csv
import io
import json
import math
import subprocess
import sys

from event_lines import event_of, line_of, text_of

program, step, name, number = sys.argv[1:]


def encoded(value, in_hex):
    try:
        return value.decode() if isinstance(value, bytes) else value
    except UnicodeDecodeError:
        return in_hex(value.hex())


def decoded(value):
    if isinstance(value, dict):
        return bytes.fromhex(*value.values())
    return value.encode() if isinstance(value, str) else value


def json_of(attributes, payload):
    members = {encoded(key, "$hex:{}".format): encoded(value, lambda digits: {"$hex": digits}) for key, value in attributes}
    members["$payload"] = encoded(payload, lambda digits: {"hex": digits})
    return "{%s}\n" % ", ".join(f"{json.dumps(key)}: {'1e999' if value == math.inf else json.dumps(value)}" for key, value in members.items())


def show(members):
    payload = decoded(members.pop("$payload", ""))
    keys = [bytes.fromhex(key[5:]) if key.startswith("$hex:") else key.encode() for key in members]
    return line_of(zip(keys, map(decoded, members.values())), payload)


def table_of(events):
    table = io.StringIO()
    writer = csv.DictWriter(table, ["destination", "string", "integer", "float", "boolean", "$payload"], quoting=csv.QUOTE_ALL)
    writer.writeheader()
    for attributes, payload in events:
        writer.writerow({key.decode(): text_of(value).decode("latin-1") for key, value in [*attributes, (b"$payload", payload)]})
    return table.getvalue()


def run(*arguments, text=""):
    output = subprocess.run([program, *arguments, "--json"], input=text.encode("latin-1"), stdout=subprocess.PIPE).stdout
    for line in map(json.loads, output.splitlines()):
        if line["type"] in ("fatal", "error"):
            print(line["code"])
        elif line["type"] == "event":
            print(show(line["attributes"]) if step == "show" else line["attributes"]["n"])


if step == "raise":
    run("pub", "--name", name, "--sequence", "n", "--resume-after", number)
elif name == "csv":
    run("pub", "--csv", "--types", "string:string,integer:integer,float:float,boolean:boolean", text=table_of(map(event_of, sys.stdin)))
elif step == "send":
    run("pub", text="".join(json_of(*event_of(line)) for line in sys.stdin))
else:
    run("sub", "--session", name, "--resume", "--count", number)
