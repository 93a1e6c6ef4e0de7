"""An etcd learner gets its own promotion only inside a snapshot."""

import contextlib
import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.catalog.etcd.wal import has_own_promotion
from tenantshift.launcher.ports import allocate_loopback_port
from tenantshift.verification.polling import wait_until

RETAINED_ENTRY_COUNT = 5000  # etcd sends a snapshot to a member that lags further.
SNAPSHOT_ENTRY_COUNT = 200


class PlainEtcdMember:
    def __init__(self, directory):
        self.directory = directory
        self.client_url, self.peer_url = (
            f"http://127.0.0.1:{allocate_loopback_port()}" for _ in range(2)
        )

    @contextlib.contextmanager
    def run_process(self, members):
        flags = {
            "name": self.directory.name,
            "data-dir": self.directory,
            "listen-client-urls": self.client_url,
            "advertise-client-urls": self.client_url,
            "listen-peer-urls": self.peer_url,
            "initial-advertise-peer-urls": self.peer_url,
            "initial-cluster": ",".join(f"{m.directory.name}={m.peer_url}" for m in members),
            "initial-cluster-state": "new" if members == [self] else "existing",
            "strict-reconfig-check": "false",
            "snapshot-count": SNAPSHOT_ENTRY_COUNT,
        }
        with subprocess.Popen(["etcd", *(f"--{k}={v}" for k, v in flags.items())]) as process:
            try:
                yield
            finally:
                process.kill()

    def send_request(self, path, **body):
        """Repeat the request until it succeeds."""
        opener = urllib.request.OpenerDirector()
        opener.add_handler(urllib.request.HTTPHandler())

        def try_request():
            url = f"{self.client_url}/v3/{path}"
            with (
                contextlib.suppress(OSError),
                opener.open(url, json.dumps(body).encode(), 30) as response,
            ):
                return response.status == 200 and json.load(response)

        return wait_until(try_request, f"{path} succeeds")

    def put_key(self):
        return int(self.send_request("kv/put", key="a2V5")["header"]["revision"])

    def wait_for_revision(self, revision):
        def read_revision():
            return int(self.send_request("maintenance/status")["header"]["revision"])

        wait_until(lambda: read_revision() >= revision, f"the member has {revision=}")


@pytest.mark.parametrize("is_promoted", [False, True])
def test_promotion_inside_a_snapshot_is_recognized(tmp_path, is_promoted):
    first, second, learner = members = [PlainEtcdMember(tmp_path / name) for name in "abc"]
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(first.run_process(members[:1]))
        first.put_key()
        first.send_request("cluster/member/add", peerURLs=[second.peer_url])
        cleanup.enter_context(second.run_process(members[:2]))
        revision = first.put_key()
        reply = first.send_request(
            "cluster/member/add", peerURLs=[learner.peer_url], isLearner=True
        )
        with learner.run_process(members):
            for _ in range(50):  # A promotion needs 90% of the leader's log.
                revision = first.put_key()
            learner.wait_for_revision(revision)
        if is_promoted:
            first.send_request("cluster/member/promote", ID=reply["member"]["ID"])
        with ThreadPoolExecutor(16) as executor:
            entry_count = RETAINED_ENTRY_COUNT + 2 * SNAPSHOT_ENTRY_COUNT
            revision = max(executor.map(lambda _: first.put_key(), range(entry_count)))
        assert not has_own_promotion(learner.directory)
        with learner.run_process(members):
            learner.wait_for_revision(revision)

    assert has_own_promotion(learner.directory) == is_promoted
