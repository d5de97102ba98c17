"""Rank movies by each user's last 20 ratings, and see what fresh embeddings are worth.

The first 60% of the ratings train the graph model. The next 20% are replayed into a training set
for the ranker. The last 20% are served: before each rating is written, we suggest ten movies.
The data is MovieLens 100K, by GroupLens Research at the University of Minnesota.
"""

import argparse
from collections.abc import Iterator
from importlib.metadata import distribution

import numpy as np
import pandas as pd
import torch
from torch_geometric.data import HeteroData
from torch_geometric.nn import SAGEConv, to_hetero
from torch_geometric.transforms import ToUndirected
from training_sets import Scorer, as_of, fit_scorers, minimise, queries_about

import graphtide

RATES, KEEP = ("user", "rates", "movie"), graphtide.Keep(latest=20)
USERS, MOVIES, WIDTH, SUGGESTIONS, DECOYS = 943, 1682, 64, 10, 4
REPLAYED_FROM, SERVED_FROM = pd.Timestamp("1998-01-15"), pd.Timestamp("1998-03-07")
RULE = "rule: most rated of late"


def load_ratings() -> pd.DataFrame:
    path = distribution("recbole").locate_file("recbole/dataset_example/ml-100k/ml-100k.inter")
    rows = pd.read_csv(path, sep="\t", header=0, names=["user", "movie", "stars", "seconds"])
    times = pd.to_datetime(rows.seconds, unit="s")
    ratings = pd.DataFrame({"user": rows.user - 1, "movie": rows.movie - 1, "time": times})
    return ratings.sort_values(["time", "user", "movie"], ignore_index=True)


def graph(ratings: pd.DataFrame) -> HeteroData:
    data = HeteroData()
    data["user"].x, data["movie"].node_id = torch.zeros(USERS, 1), torch.arange(MOVIES)
    data["movie"].num_nodes = MOVIES
    data[RATES].edge_index = torch.tensor(np.stack([ratings.user, ratings.movie]))
    data[RATES].edge_time = torch.tensor(ratings.time.to_numpy("datetime64[s]").astype(np.int64))
    return ToUndirected()(data)


def arcs_that_count(ratings: pd.DataFrame) -> HeteroData:
    """What Graphtide does for itself when it serves. The ratings' order breaks ties as it does."""
    data = graph(ratings.groupby("user").tail(KEEP.latest))
    data[RATES].update(graph(ratings.groupby("movie").tail(KEEP.latest))[RATES])
    return data


class Encoder(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.first, self.second = SAGEConv((-1, -1), WIDTH), SAGEConv((-1, -1), WIDTH)

    def forward(self, x, edge_index):
        x = self.first(x, edge_index)
        return x + self.second(x.relu(), edge_index)


class Model(torch.nn.Module):
    """Movies have a learned row each. Users are known only by their edges, so new ones work too."""

    def __init__(self, metadata) -> None:
        super().__init__()
        self.movies = torch.nn.Embedding(MOVIES, WIDTH)
        self.encoder = to_hetero(Encoder(), metadata)
        torch.nn.init.normal_(self.movies.weight, std=0.1)

    def forward(self, data: HeteroData) -> dict[str, torch.Tensor]:
        x = {"user": data["user"].x, "movie": self.movies(data["movie"].node_id)}
        return self.encoder(x, data.edge_index_dict)


def train(ratings: pd.DataFrame, steps: int, random: np.random.Generator) -> Model:
    """Each step cuts every user's history somewhere, and predicts the next five ratings."""
    model = Model(graph(ratings).metadata())
    model(graph(ratings))  # which sizes its lazy modules
    place = ratings.groupby("user").cumcount().to_numpy()

    def loss() -> torch.Tensor:
        cuts = random.random(USERS) * np.bincount(ratings.user, minlength=USERS)
        ahead = place - cuts.astype(int)[ratings.user]
        z, wanted = model(arcs_that_count(ratings[ahead < 0])), ratings[(ahead >= 0) & (ahead < 5)]
        chances = (z["user"] @ z["movie"].T / WIDTH**0.5).log_softmax(dim=1)
        return -chances[tuple(graph(wanted)[RATES].edge_index)].mean()

    minimise(loss, model, steps)
    return model


def train_rankers(
    model: Model, before: pd.DataFrame, ratings: pd.DataFrame, random: np.random.Generator
) -> dict[str, Scorer]:
    """They learn to tell each rated movie from random ones, as all were at that moment."""
    decoys = [ratings.assign(movie=random.choice(MOVIES, len(ratings))) for _ in range(DECOYS)]
    pairs = pd.concat([ratings, *decoys], ignore_index=True)
    times = {"fresh": pairs.time, "nightly": pairs.time.dt.floor("D")}
    events = ratings.rename(columns={"user": "src", "movie": "dst"})
    answers = as_of(model, graph(before), KEEP, events, queries_about(pairs, RATES, times))
    return fit_scorers(answers, pairs.index < len(ratings))


def serve(
    client: graphtide.Client, rankers: dict[str, Scorer], ratings: pd.DataFrame
) -> Iterator[pd.DataFrame]:
    """For each rating, whether each way had suggested it. None suggests what the user has rated."""

    def read(ids, type: str) -> np.ndarray:
        return client.read(ids, type=type, at_least=position).embeddings

    position, users, movies = 0, ratings.user.to_numpy(), ratings.movie.to_numpy()
    for _, day in ratings[ratings.time >= SERVED_FROM].groupby(ratings.time.dt.floor("D")):
        old_users, old_movies = read(range(USERS), "user"), read(range(MOVIES), "movie")
        for (time, user), rated in day.groupby(["time", "user"]):
            past = slice(rated.index[0])
            scores = {
                "fresh": rankers["fresh"](read([user], "user"), read(range(MOVIES), "movie")),
                "nightly": rankers["nightly"](old_users[user], old_movies),
                RULE: torch.tensor(np.bincount(movies[past][-5000:], minlength=MOVIES)).float(),
            }
            for each in scores.values():
                each[movies[past][users[past] == user]] = -torch.inf
            best = {way: each.topk(SUGGESTIONS).indices for way, each in scores.items()}
            yield pd.DataFrame({way: np.isin(rated.movie, each) for way, each in best.items()})
            position = client.add_edges(rated.user, rated.movie, RATES, time=time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--steps", type=int, default=300, help="of training")
    parser.add_argument("--ratings", type=int, help="how many to replay, and then to serve")
    parser.add_argument("--seed", type=int, default=0)
    options, ratings = parser.parse_args(), load_ratings()
    torch.manual_seed(options.seed)
    torch.set_num_threads(1)
    random = np.random.default_rng(options.seed)
    first, second = ratings.time.searchsorted([REPLAYED_FROM, SERVED_FROM])
    model = train(ratings[:first], options.steps, random)
    replayed = ratings[first:second][: options.ratings]
    rankers = train_rankers(model, ratings[:first], replayed, random)
    with graphtide.serve(model, graph(ratings[:second]), keep=KEEP, identity="node_id") as client:
        end = second + (options.ratings or len(ratings))
        found = pd.concat(serve(client, rankers, ratings[:end]))
    print(f"Of {len(found):,} ratings, these were among {SUGGESTIONS} suggestions")
    for way, share in found.mean().items():
        print(f"{way}: {share:.1%}")


if __name__ == "__main__":
    main()
