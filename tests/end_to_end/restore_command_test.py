"""A restore is told with no client running, however its files were put back, and `weir restore` does as it says."""

import json
import shutil
import stat
import subprocess
import unittest

from harness import WeirTest, stop, wait_until, weir

FOLDERS = ["a1", "a2", "a3", "etcd-1"]


class RestoreTest(WeirTest):
    """The backup has a session that wants n < 0, and the event -1. The cluster then has n > 0 and the event 2."""

    def setUp(self):
        super().setUp()
        self.cluster, self.backup = self.folder / "cluster", self.folder / "backup"
        self.start()
        stop(self.subscribe("a1", "desk", "n < 0").process)
        self.publish("a1", [{"n": -1}])
        self.stop_cluster()
        shutil.copytree(self.cluster, self.backup)

    def start(self):
        self.up("--brokers", 3, "--sites", 1)

    def stop_cluster(self):
        self.assertEqual(stop(self.process), 0)

    def go_on(self):
        self.start()
        desk = self.resume("a1", "desk", "--resume")
        self.assertEqual(desk.events(1), [{"n": -1}])
        self.assertEqual(desk.change("modify", 1, "n > 0")["type"], "ack")
        stop(desk.process)
        self.publish("a1", [{"n": 2}])
        self.stop_cluster()

    def restore(self, *options):
        result = weir("restore", "--plan", self.cluster, *options)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def assert_refused(self, why, *options):
        result = weir("restore", "--plan", self.cluster, *options)
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn(why, result.stderr)

    def assert_told(self):
        self.start()
        self.publish("a1", [{"n": -3}])
        desk = self.resume("a1", "desk", "--resume")
        self.assertEqual((desk.events(1), desk.next().get("code")), ([{"n": -1}], "data_lost"))

    def assert_nothing_lost(self):
        self.start()
        self.publish("a1", [{"n": -3}, {"n": 4}])
        self.assertEqual(self.resume("a1", "desk", "--resume").events(2), [{"n": 2}, {"n": 4}])

    def replace_by_copy(self, name):
        shutil.copytree(self.cluster / name, self.folder / "moving")
        shutil.rmtree(self.cluster / name)
        (self.folder / "moving").rename(self.cluster / name)


class ByHand(RestoreTest):
    def test_folders_that_are_replaced_are_told(self):
        self.go_on()
        shutil.rmtree(self.cluster)
        self.backup.rename(self.cluster)
        self.assert_told()

    def test_folders_that_keep_their_unchanged_files_are_told(self):
        """As with rsync --delete."""
        self.go_on()
        for path in sorted(self.cluster.rglob("*")):
            kept = self.backup / path.relative_to(self.cluster)
            if path.is_file() and not (kept.exists() and kept.stat().st_mtime_ns == path.stat().st_mtime_ns):
                path.unlink()
        subprocess.run(["cp", "-a", "--no-clobber", f"{self.backup}/.", self.cluster], check=True)
        self.assert_told()

    def test_one_old_folder_raises_no_alarm(self):
        self.go_on()
        shutil.rmtree(self.cluster / "a1")
        (self.backup / "a1").rename(self.cluster / "a1")
        self.assert_nothing_lost()

    def test_a_sequenced_publisher_must_say_where_to_go_on(self):
        def publish(*options):
            result = weir("pub", "--server", self.brokers["a1"]["client"], "--name", "numbered", "--sequence", "n",
                          "--json", *options, stdin='{"n": 7}\n')
            return [json.loads(line) for line in result.stdout.splitlines()], result.stderr
        self.start()
        self.assertEqual(publish()[0][0]["type"], "ack")
        self.stop_cluster()
        shutil.rmtree(self.cluster)
        self.backup.rename(self.cluster)
        self.start()
        answers, complaints = publish()
        self.assertNotIn("ack", [answer["type"] for answer in answers])
        self.assertIn("data_lost", str(answers) + complaints)
        self.assertTrue(publish("--resume-after", 7)[0][0]["duplicate"])


class ByCommand(RestoreTest):
    def return_to_the_originals(self):
        self.stop_cluster()
        for name in FOLDERS:
            shutil.rmtree(self.cluster / name)
            (self.cluster / f"{name}.before-restore").rename(self.cluster / name)

    def test_a_backup_is_put_in_place_and_what_it_replaces_is_kept(self):
        self.go_on()
        self.assertIn("a1.before-restore", self.restore("--from", self.backup))
        self.assert_told()
        self.return_to_the_originals()
        self.assert_nothing_lost()

    def test_a_backup_that_is_protected_from_writing_gives_files_that_their_owner_can_write(self):
        self.addCleanup(subprocess.run, ["chmod", "-R", "u+w", self.backup])
        subprocess.run(["chmod", "-R", "a-w", self.backup], check=True)
        self.restore("--from", self.backup)
        files = [file for name in FOLDERS for file in (self.cluster / name).rglob("*")]
        self.assertEqual([file for file in files if not file.stat().st_mode & stat.S_IWUSR], [])
        self.assert_told()

    def test_a_rollback_in_place_is_told_once_it_is_declared(self):
        self.restore("--in-place")
        self.restore("--moved")  # That takes nothing back.
        self.assert_told()

    def test_moved_folders_raise_no_alarm(self):
        self.go_on()
        for name in FOLDERS:
            self.replace_by_copy(name)
        self.restore("--moved")
        self.assert_nothing_lost()

    def test_the_client_of_a_drill_at_the_same_addresses_disturbs_nobody_in_the_original(self):
        self.go_on()
        self.restore("--from", self.backup, "--drill")
        self.assert_told()
        visitor = self.resume("a1", "visitor", "--create")
        self.assertEqual(visitor.change("subscribe", 1, "n = 9")["type"], "ack")
        self.publish("a1", [{"n": 9}])
        self.assertEqual(visitor.events(1), [{"n": 9}])
        self.return_to_the_originals()
        self.start()
        self.assertEqual(visitor.next().get("code"), "data_lost")
        self.stop_cluster()
        self.assert_nothing_lost()

    def test_a_flawed_backup_is_refused_and_nothing_is_changed(self):
        self.go_on()
        files = sorted(self.cluster.rglob("*"))

        def flip_a_bit(folder):
            segment = min(folder.glob("*.segment"))
            contents = bytearray(segment.read_bytes())
            contents[contents.index(b"a3")] ^= 1
            segment.write_bytes(contents)

        flaws = {"is damaged": flip_a_bit,
                 "it lacks 0": lambda folder: max(folder.glob("*.segment")).unlink(),
                 "ends in .seal": lambda folder: next(folder.glob("*.seal")).unlink(),
                 "label is missing": lambda folder: (folder / "label").unlink(),
                 "belongs to the broker a1": lambda folder: shutil.copy(self.backup / "a1" / "label", folder),
                 "there is no folder": shutil.rmtree}
        for number, (why, spoil) in enumerate(flaws.items()):
            flawed = shutil.copytree(self.backup, self.folder / f"flawed-{number}", ignore=shutil.ignore_patterns("etcd-1"))
            spoil(flawed / "a3")
            self.assert_refused(why, "--from", flawed)
            shutil.rmtree(flawed)
        self.assert_refused("overlaps", "--from", self.cluster)
        self.assert_refused("give one of", "--in-place", "--moved")
        self.assert_refused("does not go with", "--moved", "--drill")
        self.assert_refused("has no data", "--in-place", "--data", self.folder / "mistyped")
        self.assertEqual(sorted(self.cluster.rglob("*")), files)
        self.assert_nothing_lost()

    def test_a_running_host_is_refused(self):
        self.start()
        for options in (["--from", self.backup], ["--in-place"], ["--moved"]):
            self.assert_refused("stop a1 first", *options)
        for name in self.brokers:
            self.kill(name)
        # A killed broker's folder stays locked for a moment.
        wait_until(lambda: "stop a" not in weir("restore", "--plan", self.cluster, "--moved").stderr, "the locks")
        self.assert_refused("stop etcd-1 first", "--from", self.backup)


if __name__ == "__main__":
    unittest.main()
