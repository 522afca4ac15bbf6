#!/usr/bin/env python3
"""Slows one process until standard input closes.

The network faults reroute packets, so they need root and a network namespace of their own; see slow-storage.sh.
"""

import argparse
import fcntl
import os
import queue
import random
import re
import signal
import struct
import subprocess
import sys
import threading
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
DELAY_SECONDS = 0.1
LOSS_PROBABILITY = 0.02

stopped = threading.Event()


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def limit_cpu(pid: int) -> None:
    """Lets the process run for 20 ms in every 100."""
    while not stopped.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.08)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.02)


def delay_disk(pid: int) -> None:
    calls = "fsync,fdatasync"
    injection = f"inject={calls}:delay_exit={int(DELAY_SECONDS * 1e6)}"
    with subprocess.Popen(
        ["strace", "-fqq", "-o", os.devnull, "-p", str(pid), "-e", f"trace={calls}", "-e", injection]
    ) as tracer:
        stopped.wait()
        tracer.terminate()


def degrade_network(pid: int, delay_seconds: float, loss_probability: float) -> None:
    """Routes what the process's sockets send through a TUN device, and writes it back late or not at all."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"slow", IFF_TUN_WITHOUT_HEADER))
    run_command("ip link set slow up mtu 65000")
    run_command("ip route add default dev slow table 100")
    packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read_packets() -> None:
        while True:
            packet = os.read(device, 1 << 16)
            if random.random() >= loss_probability:
                packets.put((time.monotonic() + delay_seconds, packet))

    def write_packets() -> None:
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(device, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()
    routed_ports: set[str] = set()
    while not stopped.is_set():
        ports = set(re.findall(rf"^\S+ +\d+ +\d+ +\S+:(\d+) .*pid={pid},", run_command("ss -tanpH"), re.MULTILINE))
        for port in ports - routed_ports:
            run_command(f"ip rule add priority 1 iif lo sport {port} table 100")
        routed_ports |= ports
        stopped.wait(0.5)
    for _ in routed_ports:
        run_command("ip rule delete priority 1")
    time.sleep(2 * delay_seconds)


def main() -> None:
    faults = {
        "cpu": limit_cpu,
        "disk": delay_disk,
        "delay": lambda pid: degrade_network(pid, DELAY_SECONDS, 0),
        "loss": lambda pid: degrade_network(pid, 0, LOSS_PROBABILITY),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=faults)
    parser.add_argument("pid", type=int)
    arguments = parser.parse_args()

    def wait_for_end_of_input() -> None:
        sys.stdin.read()
        stopped.set()

    threading.Thread(target=wait_for_end_of_input, daemon=True).start()
    faults[arguments.fault](arguments.pid)


if __name__ == "__main__":
    main()
