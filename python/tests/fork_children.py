"""Usage: fork_children.py DIRECTORY CA_CERTIFICATE. Prints the results of children of a process with a busy client."""

import multiprocessing
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc

import tuvalu

client = tuvalu.Client.connect_local(sys.argv[1], ca_certificate=sys.argv[2], read_timeout=60)
is_finished = threading.Event()


def call_cluster() -> str:
    try:
        client.send_events({"user": 50, "clip": 50, "like": 1})
        return f"{len(client.score_candidates({'user': 50}, {'clip': [1, 2]}).scores)} scores"
    except tuvalu.TuvaluError as error:
        return error.code


def call_until_finished() -> None:
    while not is_finished.is_set():
        client.create_barrier()


def print_child_result() -> None:
    with multiprocessing.get_context("fork").Pool(1) as pool:
        print(pool.apply_async(call_cluster).get(60), flush=True)


with ThreadPoolExecutor() as executor:
    background_calls = executor.submit(call_until_finished)
    try:
        for _ in range(3):
            print_child_result()
    finally:
        is_finished.set()
    background_calls.result()

with grpc.insecure_channel("unix:unused"):
    print_child_result()
