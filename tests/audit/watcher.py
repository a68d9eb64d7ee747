"""Asks `weir status` again and again, through any broker, and records what it said and when."""

import json
import random
import threading
import time

from cluster import holders


class Watcher:
    def __init__(self, cluster, seed):
        self.cluster, self.rng, self.is_stopping = cluster, random.Random(seed), False
        self.thread = threading.Thread(target=self._run, daemon=True)
        self.thread.start()

    def _run(self):
        while not self.is_stopping:
            began = self.cluster.record.now()
            result = self.cluster.run("status", "--json", via=self.rng.choice(self.cluster.brokers()))
            try:
                status = json.loads(result.stdout)
            except ValueError:
                status = {"problems": [], "warnings": [result.stderr], "brokers": []}
            machines = {log: [self.cluster.machine_of(name) for name in pair] for log, pair in holders(status).items()}
            self.cluster.record.note("status", began=began, exit=result.returncode, problems=status["problems"],
                                     warnings=status.get("warnings", []), machines=machines)
            time.sleep(self.rng.uniform(0.1, 0.5))

    def stop(self):
        self.is_stopping = True
        self.thread.join()
