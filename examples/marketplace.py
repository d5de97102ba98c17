"""From a shop's PostgreSQL tables, through a retraining and an A/B test, to a search in pgvector.

The tables have UUID keys and soft deletes, and get no trigger and no further column. The shop and
its shoppers are made up. The database needs `wal_level = logical` and the extension pgvector.
"""

import argparse
import json
import os
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psycopg
import torch
from torch_geometric.data import HeteroData
from torch_geometric.nn import GraphSAGE, to_hetero
from torch_geometric.transforms import ToUndirected

import graphtide

LIKES = ("user", "likes", "item")
USERS, ITEMS, CATEGORIES, WIDTH = 500, 200, 8, 32

TABLES = """
    CREATE TABLE users (id uuid PRIMARY KEY, age real, is_verified boolean);
    CREATE TABLE items (id uuid PRIMARY KEY, category int, price int, deleted_at timestamptz);
    CREATE TABLE likes (
        id bigserial PRIMARY KEY, user_id uuid, item_id uuid, deleted_at timestamptz
    );
    ALTER TABLE users REPLICA IDENTITY FULL;
    ALTER TABLE items REPLICA IDENTITY FULL;
    ALTER TABLE likes REPLICA IDENTITY FULL;
"""
MAPPING = """
[postgres]
url = "${SHOP_DATABASE}"
slot = "graphtide_shop"

[[vertices]]
table = "users"
type = "user"
id = "id"
features = ["age", "is_verified"]

[[vertices]]
table = "items"
type = "item"
id = "id"
features = ["category", "price"]
where = "deleted_at is null"

[[edges]]
table = "likes"
kind = ["user", "likes", "item"]
src = "user_id"
dst = "item_id"
where = "deleted_at is null"
"""
SEARCH = """
    SELECT items.id::text, category FROM graphtide_item vectors
    JOIN items ON items.id::text = vectors.id AND deleted_at IS NULL
    ORDER BY embedding <#> %s::vector LIMIT 5
"""


class Shop:
    """The application, which knows nothing of Graphtide. Each user likes mostly one category."""

    def __init__(self, database: psycopg.Connection, seed: int) -> None:
        self._database, self._rng = database, np.random.default_rng(seed)
        self.users = [uuid.UUID(bytes=self._rng.bytes(16)) for _ in range(USERS)]
        self._items = [uuid.UUID(bytes=self._rng.bytes(16)) for _ in range(ITEMS)]
        database.execute(TABLES)
        users = [(each, self._rng.uniform(18, 80), n % 2 == 0) for n, each in enumerate(self.users)]
        items = [(each, 1 + n % CATEGORIES, 1 + n % 30) for n, each in enumerate(self._items)]
        database.cursor().executemany("INSERT INTO users VALUES (%s, %s, %s)", users)
        database.cursor().executemany("INSERT INTO items VALUES (%s, %s, %s)", items)

    def trade(self, count: int) -> None:
        users, items = self._rng.integers(USERS, size=count), self._rng.integers(ITEMS, size=count)
        is_favourite = self._rng.random(count) < 0.85
        items = np.where(is_favourite, items - items % CATEGORIES + users % CATEGORIES, items)
        likes = [(self.users[u], self._items[i]) for u, i in zip(users, items, strict=True)]
        insert = "INSERT INTO likes (user_id, item_id) VALUES (%s, %s)"
        self._database.cursor().executemany(insert, likes)
        delete = "UPDATE {} SET deleted_at = now() WHERE id = ANY(%s)"
        self._database.execute(
            delete.format("likes"), [self._rng.integers(count, size=50).tolist()]
        )
        self._database.execute(delete.format("items"), [[self._items[items[0]]]])


class Tables(NamedTuple):
    data: HeteroData
    ids: dict[str, list[uuid.UUID]]  # of each type's rows


def read_tables(database: psycopg.Connection) -> Tables:
    """The graph as the mapping sees it: an item that is deleted has zeros for features."""
    users = database.execute("SELECT id, age, is_verified::int FROM users ORDER BY id").fetchall()
    items = database.execute("""
        SELECT id, category * live, price * live
        FROM items, LATERAL (SELECT (deleted_at IS NULL)::int live) _ ORDER BY id
    """).fetchall()
    likes = database.execute("SELECT user_id, item_id FROM likes WHERE deleted_at IS NULL")
    ids = {"user": [row[0] for row in users], "item": [row[0] for row in items]}
    number = {each: n for rows in ids.values() for n, each in enumerate(rows)}
    data = HeteroData()
    data["user"].x = torch.tensor([row[1:] for row in users])
    data["item"].x = torch.tensor([row[1:] for row in items])
    data[LIKES].edge_index = torch.tensor([[number[a], number[b]] for a, b in likes]).t()
    return Tables(ToUndirected()(data), ids)


class Recommender(torch.nn.Module):
    def __init__(self, data: HeteroData) -> None:
        super().__init__()
        self.categories = torch.nn.Embedding(1 + CATEGORIES, 8, padding_idx=0)  # 0 if deleted
        self.layers = to_hetero(GraphSAGE((-1, -1), WIDTH, num_layers=2), data.metadata())

    def forward(self, x_dict, edge_index_dict):
        items = x_dict["item"]
        items = torch.cat([self.categories(items[:, 0]), items[:, 1:].float() / 30], dim=1)
        return self.layers({"user": x_dict["user"] / 50, "item": items}, edge_index_dict)


def train(tables: Tables, steps: int, folder: Path) -> Recommender:
    """Also writes the model and its graph into the folder."""
    data = tables.data
    model, (users, items) = Recommender(data), data[LIKES].edge_index
    model(data.x_dict, data.edge_index_dict)  # which gives the lazy layers their sizes
    optimiser = torch.optim.Adam(model.parameters(), lr=0.01)
    for _ in range(steps):
        rows = model(data.x_dict, data.edge_index_dict)
        optimiser.zero_grad()
        torch.nn.functional.cross_entropy(rows["user"][users] @ rows["item"].t(), items).backward()
        optimiser.step()
    folder.mkdir(parents=True)
    graphtide.export(model.eval(), folder / "model.safetensors", example=data, text_ids=True)
    graphtide.save_graph(data, folder / "graph", model=model, ids=tables.ids)
    return model


def command(*words: object) -> list[str]:
    print("$ graphtide", *words, flush=True)
    return [sys.executable, "-m", "graphtide", *map(str, words)]


def run(*words: object) -> None:
    subprocess.run(command(*words), check=True)


@contextmanager
def running(*words: object, **variables: str) -> Iterator[None]:
    with subprocess.Popen(command(*words), env=os.environ | variables) as process:
        try:
            yield
        finally:
            process.terminate()


def catch_up(client: graphtide.Client) -> int:
    """Wait for a position that has all that the database has committed so far."""
    began = time.monotonic()
    while True:
        asked = time.monotonic()
        if 0 < client.read(["nobody"], type="user").source_lag < asked - began:
            return client.remove_vertices([], type="user")
        time.sleep(0.2)


def hit_rate(client: graphtide.Client, shop: Shop, tables: Tables, model: str | None) -> float:
    """How often the best item is of the user's category, in this model's half of the users."""
    numbers = np.flatnonzero([each.int % 2 == bool(model) for each in shop.users])
    users = client.read([shop.users[n] for n in numbers], type="user", model=model).embeddings
    items = client.read(tables.ids["item"], type="item", model=model).embeddings
    best = tables.data["item"].x[:, 0].numpy()[(users @ items.T).argmax(axis=1)]
    return float(np.mean(best == 1 + numbers % CATEGORIES))


def search(client: graphtide.Client, database: psycopg.Connection, user: uuid.UUID) -> list[tuple]:
    """Once `publish` has caught up. A real service would not wait."""
    position = catch_up(client)
    query = client.read([user], type="user", at_least=position)
    while True:
        [(marker,)] = database.execute("SELECT marker::jsonb FROM graphtide_feeds")
        if marker["through"] >= position:
            return database.execute(SEARCH, [json.dumps(query.embeddings[0].tolist())]).fetchall()
        time.sleep(0.2)


class Outcome(NamedTuple):
    model: Recommender  # that serves in the end
    hit_rates: tuple[float, float]  # of the first model, and of the candidate
    user: uuid.UUID
    found: list[tuple]


def tell_story(url: str, folder: Path, seed: int = 0) -> Outcome:
    torch.manual_seed(seed)
    cluster, first, second = ("--dir", folder / "cluster"), folder / "first", folder / "second"
    with psycopg.connect(url, autocommit=True) as database:
        shop = Shop(database, seed)
        shop.trade(3000)
        train(read_tables(database), steps=2, folder=first)
        (folder / "mapping.toml").write_text(MAPPING)
        run("up", *cluster, "--model", first / "model.safetensors", "--cores", 2)
        try:
            with (
                running("ingest", *cluster, "--follow", folder / "mapping.toml", SHOP_DATABASE=url),
                running("publish", *cluster, "--type", "item", GRAPHTIDE_PUBLISH_TO=url),
                graphtide.connect(folder / "cluster") as client,
            ):
                catch_up(client)
                shop.trade(1000)
                model = train(read_tables(database), steps=80, folder=second)
                files = "--model", second / "model.safetensors", "--graph", second / "graph"
                run("rollout", *cluster, *files, "--as", "candidate")

                shop.trade(1000)
                catch_up(client)
                tables = read_tables(database)
                old, new = (hit_rate(client, shop, tables, name) for name in (None, "candidate"))
                print(f"The first model had {old:.0%} hits, and the candidate {new:.0%}.")
                run("promote" if new > old else "retire", *cluster, "candidate")

                shop.trade(1000)
                found = search(client, database, shop.users[2])
                print("For a user who likes category 3, pgvector finds:", *found, sep="\n  ")
                return Outcome(model, (old, new), shop.users[2], found)
        finally:
            run("down", *cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="of an empty database, as its owner and a superuser")
    parser.add_argument("folder", type=Path, help="a new one, for the cluster and the models")
    arguments = parser.parse_args()
    tell_story(arguments.url, arguments.folder)


if __name__ == "__main__":
    main()
