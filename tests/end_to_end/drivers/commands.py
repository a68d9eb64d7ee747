"""Those steps of client_rules.py that `weir pub` and `weir sub` can take. Its first argument is the program."""

import json
import subprocess
import sys

program, step, name, number = sys.argv[1:]


def run(*arguments):
    output = subprocess.run([program, *arguments, "--json"], input="", stdout=subprocess.PIPE, text=True).stdout
    for line in map(json.loads, output.splitlines()):
        if line["type"] == "fatal":
            print(line["code"])
        elif line["type"] == "event":
            print(line["attributes"]["n"])


if step == "raise":
    run("pub", "--name", name, "--sequence", "n", "--resume-after", number)
else:
    run("sub", "--session", name, "--resume", "--count", number)
