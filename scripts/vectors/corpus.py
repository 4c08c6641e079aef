"""Extracts English sentences and headings from Debian's documentation packages and package descriptions.

The text has each package's licence, so it is downloaded and never committed.
"""

import html
import multiprocessing
import random
import re
import subprocess
import tarfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

PACKAGES = """
apache2-doc bind9-doc clang-15-doc cmake-doc cppreference-doc-en-html debian-handbook derby-doc erlang-doc
exim4-doc-html gap-doc ghc-doc gimp-help-en git-doc grass-doc guile-3.0-doc lammps-doc libboost1.81-doc libglib2.0-doc
libgtk-4-doc libreoffice-help-en-us linux-doc-6.1 llvm-15-doc maxima-doc nodejs-doc octave-doc openjdk-17-doc perl-doc
postfix-doc postgresql-doc-15 python-astropy-doc python-django-doc python-scipy-doc python-sklearn-doc
python-sqlalchemy-doc python-statsmodels-doc python-sympy-doc python3.11-doc qtbase5-doc-html r-doc-html racket-doc
sqlite3-doc swi-prolog-doc wireshark-doc wx3.2-doc zsh-doc
"""
STOP_WORDS = "the of to and is are that for with this be it or by from you can if not an on when how what"
STOP_WORD_SET = frozenset(STOP_WORDS.split())
QUERY_COUNT = 4096
ASCII_PUNCTUATION = {0x2018: "'", 0x2019: "'", 0x201C: '"', 0x201D: '"', 0x2013: "-", 0x2014: " - ", 0xB6: ""}


@dataclass(frozen=True)
class Page:
    headings: list[str]
    passages: list[str]


@dataclass(frozen=True)
class Row:
    text: str
    source_id: int
    """The index of the package in PACKAGES, or their count for a package description."""


def download_packages(work_directory: Path) -> list[Path]:
    """Returns the .deb file of each package, after downloading the missing ones and the package descriptions."""
    options = [
        f"-oDir::State::Lists={work_directory}/apt/lists",
        f"-oDir::Cache={work_directory}/apt",
        "-oAcquire::Languages=en",
    ]
    package_directory = work_directory / "debs"
    for directory in (work_directory / "apt/lists/partial", package_directory):
        directory.mkdir(parents=True, exist_ok=True)
    missing = [package for package in PACKAGES.split() if not any(package_directory.glob(f"{package}_*.deb"))]
    if missing:
        subprocess.check_call(["apt-get", "-qq", *options, "update"])
        subprocess.check_call(["apt-get", "-qq", *options, "download", *missing], cwd=package_directory)
    return [next(package_directory.glob(f"{package}_*.deb")) for package in PACKAGES.split()]


def read_package_pages(path: Path) -> Iterator[tuple[str, str]]:
    """Yields the name and contents of each English HTML or POD file in the .deb file at path."""
    with subprocess.Popen(["dpkg-deb", "--fsys-tarfile", path], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        with tarfile.open(fileobj=process.stdout, mode="r|") as archive:
            for member in archive:
                is_page = member.isfile() and member.name.endswith((".html", ".pod"))
                is_excluded = re.search(
                    r"/(translations|_modules|src|class-use|(?!en-US)[a-z]{2}-[A-Z]{2})/", member.name
                )
                if is_page and not is_excluded and (file := archive.extractfile(member)):
                    yield member.name, file.read().decode(errors="ignore")
        process.stdout.read()


def is_prose(text: str, min_word_count: int) -> bool:
    words = text.lower().split()
    is_english = text.isascii() and not STOP_WORD_SET.isdisjoint(words)
    return len(words) >= min_word_count and is_english and sum(map(str.isalpha, words)) >= 0.6 * len(words)


def normalize_text(text: str) -> str:
    return " ".join(text.translate(ASCII_PUNCTUATION).split())


def strip_tags(text: str) -> str:
    return html.unescape(re.sub(r"<[^>]*>", "", text))


def create_page(headings: list[str], paragraphs: list[str]) -> Page:
    """Returns the headings that are prose, and the sentences of paragraphs that are."""
    titles = [re.sub(r"^[\d. ]+", "", normalize_text(heading)) for heading in headings]
    sentences = [part for text in paragraphs for part in re.split(r"(?<=[.?!]) (?=[A-Z])", normalize_text(text))]
    return Page([title for title in titles if is_prose(title, 4)], [text for text in sentences if is_prose(text, 6)])


def extract_pages(path: Path) -> list[Page]:
    pages = []
    for name, text in read_package_pages(path):
        if name.endswith(".pod"):
            text = re.sub(r"[A-Z]<([^>]*)>", r"\1", text)
            headings = re.findall(r"^=head\d (.*)", text, re.M)
            paragraphs = [part for part in text.split("\n\n") if part[:1].isalpha()]
        else:
            headings = [strip_tags(part) for part in re.findall(r"<h[1-4][^>]*>(.{0,600}?)</h[1-4]>", text, re.S)]
            text = re.sub(r"<(pre|script|style)\b.*?</\1>", " ", text, flags=re.S)
            parts = re.split(r"</?(?:p|div|li|dd|dt|td|h[1-6])\b[^>]*>", text)
            paragraphs = [strip_tags(part) for part in dict.fromkeys(parts) if part.count(" ") >= 5]
        pages.append(create_page(headings, paragraphs))
    return pages


def extract_descriptions(work_directory: Path) -> list[Page]:
    paths = sorted(work_directory.glob("apt/lists/*Translation-en*"))
    text = subprocess.check_output(["/usr/lib/apt/apt-helper", "cat-file", *paths], text=True)
    pages = []
    for record in text.split("\n\n"):
        title, _, body = record.partition("Description-en: ")[2].partition("\n")
        pages.append(create_page([title], body.split("\n .\n")))
    return pages


def build_corpus(work_directory: Path) -> tuple[list[Row], list[Row]]:
    """Returns the base rows and the queries, both shuffled, so that each prefix is a sample.

    Half of the queries are headings and half are sentences. No text occurs twice, so no query is in the base.
    """
    paths = download_packages(work_directory)
    with multiprocessing.Pool() as pool:
        descriptions = pool.apply_async(extract_descriptions, [work_directory])
        sources = [*pool.map(extract_pages, paths, 1), descriptions.get()]
    seen: set[str] = set()
    headings: list[Row] = []
    passages: list[Row] = []
    for source_id, pages in enumerate(sources):
        for page in pages:
            for texts, rows in ((page.headings, headings), (page.passages, passages)):
                for text in texts:
                    key = re.sub(r"[^a-z]", "", text.lower())[:120]
                    if key not in seen:
                        seen.add(key)
                        rows.append(Row(text, source_id))
    generator = random.Random(1)
    generator.shuffle(passages)
    half = QUERY_COUNT // 2
    queries = passages[:half] + generator.sample(headings, half)
    generator.shuffle(queries)
    return passages[half:], queries
