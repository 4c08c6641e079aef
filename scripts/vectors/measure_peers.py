"""Prints the CPU time of a lone top-20 query on one thread, at recall 0.95 and 0.99, for genpin, faiss and ScaNN.

The first 1,024 queries of the set choose each index's fastest setting, and the others are measured. The peers' indexes
are cached beside the set. Each round measures every index once, so that all see the same load of the machine.
"""

import argparse
import functools
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import faiss
import numpy as np
import scann
from numpy.typing import NDArray

TOP_K = 20
CALIBRATION_COUNT = 1024
TARGET_RECALLS = (0.95, 0.99)
EFFORTS: list[int] = np.unique(np.geomspace(8, 4096, 190).astype(int)).tolist()
REPOSITORY = Path(__file__).resolve().parents[2]

Vectors = NDArray[np.float32]
Search = Callable[[int, Vectors], NDArray[np.int64]]
"""Takes an effort and queries, and returns the TOP_K rows of each. A single query uses one thread."""


@dataclass
class VectorSet:
    prefix: str
    base: Vectors
    queries: Vectors
    expected: NDArray[np.int64]


@dataclass
class Setting:
    name: str
    search: Callable[[Vectors], NDArray[np.int64]]
    microseconds: list[int] = field(default_factory=list)


def read_vectors(path: str) -> Vectors:
    values = np.fromfile(path, "<f4")
    return np.ascontiguousarray(values.reshape(-1, values[:1].view("<i4")[0] + 1)[:, 1:])


def load_set(prefix: str) -> VectorSet:
    base = read_vectors(f"{prefix}-base.fvecs")
    queries = read_vectors(f"{prefix}-query.fvecs")
    path = Path(f"{prefix}-expected.npy")
    if not path.exists():
        np.save(path, faiss.knn(queries, base, TOP_K)[1])
    return VectorSet(prefix, base, queries, np.load(path))


def build_faiss_index(vectors: VectorSet, factory: str) -> Any:
    """The vectors have unit length, so every metric ranks like the cosine."""
    path = Path(f"{vectors.prefix}-{factory}.faiss")
    if path.exists():
        return faiss.read_index(str(path))
    dimension = vectors.base.shape[1]
    index: Any = faiss.index_factory(dimension, factory, faiss.METRIC_INNER_PRODUCT)
    if match := re.match(r"IVF(\d+)", factory):
        kmeans = faiss.Kmeans(dimension, int(match[1]), niter=10, spherical=True, max_points_per_centroid=48)
        kmeans.train(vectors.base)
        quantizer = faiss.downcast_index(index.quantizer)
        quantizer.train(kmeans.centroids)
        quantizer.add(kmeans.centroids)
        quantizer.k_factor = 16
    else:
        index.hnsw.efConstruction = 100
    index.train(vectors.base[:20_000])
    index.add(vectors.base)
    faiss.write_index(index, str(path))
    return index


def list_faiss_searches(vectors: VectorSet, factory: str) -> Iterator[tuple[str, Search]]:
    """The effort is efSearch or nprobe. A quantized index re-ranks k_factor times TOP_K rows by their vectors."""
    inner = build_faiss_index(vectors, factory)
    is_quantized = "," in factory
    index = faiss.IndexRefineFlat(inner, faiss.swig_ptr(vectors.base)) if is_quantized else inner
    current: list[object] = []

    def search(k_factor: float, effort: int, queries: Vectors) -> NDArray[np.int64]:
        if current != [k_factor, effort, len(queries)]:
            current[:] = [k_factor, effort, len(queries)]
            faiss.omp_set_num_threads(min(len(queries), len(os.sched_getaffinity(0))))
            if is_quantized:
                index.k_factor = k_factor
            if "IVF" in factory:
                inner.nprobe = effort
                faiss.downcast_index(inner.quantizer).k_factor = 1.25
            else:
                inner.hnsw.efSearch = effort
        rows: NDArray[np.int64] = index.search(queries, TOP_K)[1]
        return rows

    for k_factor in (1.25, 6) if "SQ8" in factory else (3, 6) if is_quantized else (1,):
        yield f"k_factor {k_factor}", functools.partial(search, k_factor)


def list_scann_searches(vectors: VectorSet, rows_per_leaf: int) -> Iterator[tuple[str, Search]]:
    """The effort is the number of leaves. The index has SOAR and anisotropic 4-bit codes, and re-ranks by vectors."""
    directory = Path(f"{vectors.prefix}-scann{rows_per_leaf}")
    if not directory.exists():
        leaf_count = len(vectors.base) // rows_per_leaf
        builder = scann.scann_ops_pybind.builder(vectors.base, TOP_K, "dot_product")
        builder.tree(leaf_count, 50, 48 * leaf_count, spherical=True, quantize_centroids=True, soar_lambda=1.5)
        built = builder.score_ah(2, anisotropic_quantization_threshold=0.2).reorder(100).build()
        directory.mkdir()
        built.serialize(str(directory))
    index = scann.scann_ops_pybind.load_searcher(str(directory))

    def search(reorder_count: int, effort: int, queries: Vectors) -> NDArray[np.int64]:
        if len(queries) == 1:
            return np.asarray(index.search(queries[0], TOP_K, reorder_count, effort)[0])
        return np.asarray(index.search_batched_parallel(queries, TOP_K, reorder_count, effort)[0])

    for reorder_count in (40, 60, 100):
        yield f"reorder {reorder_count}", functools.partial(search, reorder_count)


def measure_recall(vectors: VectorSet, setting: Setting, rows: slice) -> float:
    found = setting.search(vectors.queries[rows])
    return float((found[:, :, None] == vectors.expected[rows, None]).any(2).mean())


def measure_microseconds(setting: Setting, queries: Vectors) -> int:
    start = time.thread_time()
    for index in range(len(queries)):
        setting.search(queries[index : index + 1])
    return round((time.thread_time() - start) * 1e6 / len(queries))


def choose_setting(vectors: VectorSet, searches: list[tuple[str, Search]], target_recall: float) -> Setting | None:
    """Returns the fastest of searches, each at the lowest effort that reaches target_recall."""
    settings = []
    for name, search in searches:
        low, high = 0, len(EFFORTS)
        reached = None
        while low < high:
            middle = (low + high) // 2
            setting = Setting(f"effort {EFFORTS[middle]}, {name}", functools.partial(search, EFFORTS[middle]))
            if measure_recall(vectors, setting, slice(CALIBRATION_COUNT)) >= target_recall:
                high, reached = middle, setting
            else:
                low = middle + 1
        if reached:
            settings.append(reached)
    return min(settings, key=lambda setting: measure_microseconds(setting, vectors.queries[:256]), default=None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("prefix", help="the output directory and the name of a set of build_set.py")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    vectors = load_set(os.path.abspath(arguments.prefix))
    fast_scan = f"PQ{vectors.base.shape[1] // 2}x4fs"
    factories = ["HNSW32", "HNSW32,SQ8", f"IVF4096({fast_scan},RFlat),{fast_scan}"]
    peers = {f"faiss {factory}": list(list_faiss_searches(vectors, factory)) for factory in factories}
    peers |= {f"ScaNN, {size} rows a leaf": list(list_scann_searches(vectors, size)) for size in (250, 500)}
    settings = {
        peer + f", target {target_recall}": setting
        for target_recall in TARGET_RECALLS
        for peer, searches in peers.items()
        if (setting := choose_setting(vectors, searches, target_recall))
    }
    for _ in range(arguments.rounds):
        command = ["go", "test", "./internal/vector", "-run=^$", "-bench=ApproximateSearch//recall", "-benchtime=3072x"]
        subprocess.check_call(command, cwd=REPOSITORY, env=os.environ | {"GENPIN_VECTOR_SETS": vectors.prefix})
        for setting in settings.values():
            setting.microseconds.append(measure_microseconds(setting, vectors.queries[CALIBRATION_COUNT:]))
    for peer, setting in settings.items():
        recall = measure_recall(vectors, setting, slice(CALIBRATION_COUNT, None))
        print(f"{peer} ({setting.name}): recall {recall:.4f}, {setting.microseconds} us")


if __name__ == "__main__":
    main()
