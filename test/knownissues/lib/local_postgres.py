"""Runs a PostgreSQL 18 server with pgvector on a free loopback port, and genpin's capture against it.

The server's programs come from GENPIN_POSTGRES_BIN, or else from PATH.
"""

import json
import os
import pwd
import shutil
import signal
import subprocess
from pathlib import Path

from local_cluster import LOOPBACK_HOST, CheckFailure, allocate_port, wait_until

DEFAULT_SETTINGS = {
    "wal_level": "logical",
    "listen_addresses": LOOPBACK_HOST,
    "unix_socket_directories": "",
    "fsync": "off",
    "shared_buffers": "32MB",
}


def find_postgres():
    """Return the directory of the server's programs."""
    path = shutil.which(os.path.join(os.environ.get("GENPIN_POSTGRES_BIN", ""), "initdb"))
    if not path:
        raise FileNotFoundError("PostgreSQL's initdb is neither in GENPIN_POSTGRES_BIN nor on PATH")
    return Path(path).resolve().parent


class Postgres:
    """A new server, or a physical standby of primary."""

    def __init__(self, program_directory, directory, primary=None, settings=None):
        self.program_directory, self.directory, self.primary = program_directory, directory, primary
        self.settings, self.port, self.process = DEFAULT_SETTINGS | (settings or {}), allocate_port(), None
        self.url = f"postgres://owner@{LOOPBACK_HOST}:{self.port}/postgres?sslmode=disable"
        # PostgreSQL refuses to run as root.
        account = pwd.getpwnam("nobody") if os.geteuid() == 0 else None
        self.account_options = {"user": account.pw_uid, "group": account.pw_gid, "extra_groups": []} if account else {}

    def __enter__(self):
        self.directory.mkdir(mode=0o700)
        if self.account_options:
            shutil.chown(self.directory, self.account_options["user"], self.account_options["group"])
        if self.primary:
            command = [
                "pg_basebackup",
                "--dbname",
                self.primary.url,
                "--write-recovery-conf",
                "--checkpoint=fast",
                "--create-slot",
                "--slot=standby",
            ]
        else:
            command = ["initdb", "--username=owner", "--auth=trust", "--encoding=UTF8", "--no-locale"]
        subprocess.run(
            [self.program_directory / command[0], *command[1:], "--no-sync", "--pgdata", self.directory],
            check=True,
            capture_output=True,
            cwd=self.directory,
            **self.account_options,
        )
        with open(f"{self.directory}.log", "ab") as log_file:
            self.process = subprocess.Popen(
                [
                    self.program_directory / "postgres",
                    "-D",
                    self.directory,
                    "-p",
                    str(self.port),
                    *(f"--{name}={value}" for name, value in self.settings.items()),
                ],
                stdout=log_file,
                stderr=log_file,
                cwd=self.directory,
                **self.account_options,
            )
        try:
            wait_until(lambda: self.run_psql("SELECT 1").returncode == 0, "PostgreSQL accepts connections")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def run_psql(self, statements):
        """Run each statement in its own transaction, unless statements has BEGIN and COMMIT."""
        command = [
            self.program_directory / "psql",
            "--no-psqlrc",
            "--quiet",
            "--no-align",
            "--tuples-only",
            "--set=ON_ERROR_STOP=1",
            self.url,
        ]
        return subprocess.run(command, input=statements, capture_output=True, text=True, timeout=30)

    def execute_sql(self, statements):
        result = self.run_psql(statements)
        if result.returncode != 0:
            raise CheckFailure(f"PostgreSQL refused {statements[:80]!r}: {result.stderr.strip()}")
        return result.stdout.strip()


def start_capture(cluster, source_url, tables, *flags, **mapping_keys):
    """Start capture as the cluster's process "capture". tables is the list of that name in the mapping file."""
    mapping_path = cluster.directory / "mapping.yaml"
    mapping_path.write_text(json.dumps({"tables": tables} | mapping_keys))
    cluster.start_process(
        "capture", ["capture", "postgres", mapping_path, *flags], os.environ | {"GENPIN_POSTGRES_URL": source_url}
    )
