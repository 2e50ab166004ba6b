"""Stand-in machines: each has its own network and mount namespaces, on one private LAN."""

import os
import subprocess
from pathlib import Path

PRIVATE_FOLDERS = ("/etc", "/opt", "/var/lib", "/usr/local/bin")


class Machine:
    """A shell on this machine sees its own /etc, /opt and /var/lib, and only the LAN."""

    def __init__(self, name: str, folder: Path) -> None:
        self.name = name
        self.folder = folder
        self.started: list[subprocess.Popen] = []
        mounts = []
        for index, target in enumerate(PRIVATE_FOLDERS):
            upper, work = (folder / name / f"{kind}{index}" for kind in ("upper", "work"))
            upper.mkdir(parents=True)
            work.mkdir()
            options = f"lowerdir={target},upperdir={upper},workdir={work}"
            mounts.append(f"mount -t overlay -o {options} overlay {target}")
        script = " && ".join([*mounts, "ip link set lo up", "echo ready", "exec cat"])
        self.holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", script],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        if self.holder.stdout.readline() != b"ready\n":
            raise RuntimeError("namespaces and overlay mounts need root")

    def command(self, script: str) -> list[str]:
        enter = ["nsenter", "--net", "--mount", "--target", str(self.holder.pid)]
        path = "PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
        return [*enter, "env", "-i", path, "bash", "-ec", f"cd {self.folder}\n{script}"]

    def run(self, script: str) -> str:
        return subprocess.check_output(self.command(script), text=True, timeout=180)

    def start(self, script: str) -> None:
        with (self.folder / f"{self.name}.log").open("a") as log:
            self.started.append(
                subprocess.Popen(
                    self.command(script), stdout=log, stderr=log, start_new_session=True
                )
            )

    def close(self) -> None:
        for process in self.started:
            if process.poll() is None:
                os.killpg(process.pid, 9)
            process.wait()
        self.holder.kill()
        self.holder.wait()


class Lan:
    """A switch that is joined to no other network."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.switch = Machine("switch", folder)
        self.switch.run("ip link add lan type bridge; ip link set lan up")
        self.machines = [self.switch]

    def add(self, name: str, address: str) -> Machine:
        machine = Machine(name, self.folder)
        self.machines.append(machine)
        self.switch.run(f"ip link add {name} type veth peer eth0 netns {machine.holder.pid}")
        self.switch.run(f"ip link set {name} up master lan")
        machine.run(f"ip address add {address}/16 dev eth0; ip link set eth0 up")
        return machine

    def silence(self, machine: Machine) -> None:
        """Its packets vanish, with no error to anyone."""
        self.switch.run(f"ip link set {machine.name} nomaster")

    def reconnect(self, machine: Machine) -> None:
        self.switch.run(f"ip link set {machine.name} master lan")

    def close(self) -> None:
        for machine in reversed(self.machines):
            machine.close()
