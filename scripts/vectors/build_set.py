"""Builds a set of real sentence embeddings for search benchmarks.

For a set NAME, and PART of base and query, it writes to the output directory:

  NAME-PART.fvecs         unit vectors
  NAME-PART.txt           the text of each vector, one a line
  NAME-PART-source.ivecs  the package that each text is from, for filters and drift
"""

import argparse
import os
import pickle
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime
import tokenizers
from corpus import Row, build_corpus
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray

SETS = {
    "minilm": ("sentence-transformers/all-MiniLM-L6-v2", 1_000_000),
    "mpnet": ("sentence-transformers/all-mpnet-base-v2", 300_000),
}
MAX_TOKEN_COUNT = 48
BATCH_TOKEN_COUNT = 512


def log_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, flush=True)


def load_corpus(work_directory: Path) -> tuple[list[Row], list[Row]]:
    """Returns the base rows and the queries, which are cached in work_directory."""
    path = work_directory / "corpus.pickle"
    if not path.exists():
        path.write_bytes(pickle.dumps(build_corpus(work_directory)))
    base, queries = pickle.loads(path.read_bytes())
    return base, queries


def split_batches(lengths: NDArray[np.int64]) -> Iterator[NDArray[np.int64]]:
    """Yields indexes into lengths. The texts of a batch have equal lengths, so that none is padded."""
    for length in np.unique(lengths):
        indexes = np.flatnonzero(lengths == length)
        yield from np.array_split(indexes, -(-len(indexes) * length // BATCH_TOKEN_COUNT))


def encode_texts(model_name: str, model_path: Path, texts: list[str], thread_count: int) -> NDArray[np.float32]:
    """Returns the normalized mean of each text's token embeddings."""
    tokenizer = tokenizers.Tokenizer.from_file(hf_hub_download(model_name, "tokenizer.json"))
    tokenizer.no_padding()
    tokenizer.enable_truncation(MAX_TOKEN_COUNT)
    tokens = [encoding.ids for encoding in tokenizer.encode_batch_fast(texts)]
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model_path, options)

    def encode_batch(indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        pooled: NDArray[np.float32] = session.run(None, {"input_ids": np.array([tokens[i] for i in indexes])})[0]
        return pooled

    batches = list(split_batches(np.array([len(ids) for ids in tokens])))
    parts: list[NDArray[np.float32]] = []
    with ThreadPoolExecutor(thread_count) as pool:
        for part in pool.map(encode_batch, batches):
            if len(parts) % 1000 == 0:
                log_progress(f"batch {len(parts)} of {len(batches)}")
            parts.append(part)
    vectors = np.concatenate(parts)[np.argsort(np.concatenate(batches))]
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors


def write_vectors(path: Path, vectors: NDArray[np.float32] | NDArray[np.int32]) -> None:
    dimensions = np.full((len(vectors), 1), vectors.shape[1], "<i4").view(vectors.dtype)
    np.hstack([dimensions, vectors]).tofile(path)


def build_set(name: str, output_directory: Path, row_count: int | None, thread_count: int) -> None:
    model_name, default_row_count = SETS[name]
    work_directory = output_directory.resolve() / "work"
    work_directory.mkdir(parents=True, exist_ok=True)
    base, queries = load_corpus(work_directory)
    log_progress(f"the corpus has {len(base)} sentences")
    base = base[: row_count or default_row_count]
    model_path = work_directory / f"{name}.onnx"
    if not model_path.exists():
        from export_model import export_model  # PyTorch takes seconds to import, and only the first run needs it.

        export_model(model_name, model_path)
    vectors = encode_texts(model_name, model_path, [row.text for row in base + queries], thread_count)
    for part, rows, values in (("base", base, vectors[: len(base)]), ("query", queries, vectors[len(base) :])):
        prefix = f"{output_directory}/{name}-{part}"
        write_vectors(Path(f"{prefix}-source.ivecs"), np.array([[row.source_id] for row in rows], np.int32))
        Path(f"{prefix}.txt").write_text("".join(row.text + "\n" for row in rows))
        write_vectors(Path(f"{prefix}.fvecs"), values)
    log_progress(f"wrote {len(base)} x {vectors.shape[1]} vectors and {len(queries)} queries")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("name", choices=SETS)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--rows", type=int, help="default: 1,000,000 for minilm and 300,000 for mpnet")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    build_set(arguments.name, arguments.output_directory, arguments.rows, arguments.threads)


if __name__ == "__main__":
    main()
