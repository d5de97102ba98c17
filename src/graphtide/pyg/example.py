"""An example's tensors: which are features, edges and attributes, and how to put others there.

A `Data` names its tensors. Those of a tuple of arguments are told apart by their shapes and order,
and get the names that they would have in one. In a plain graph, every tensor's owner is None.
"""

import copy
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch_geometric.data import Data, HeteroData

from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg.edge_times import EDGE_TIME, milliseconds

Owner = Any  # None, a vertex type's name, or an edge type's triple
ATTRIBUTES = ("edge_weight", "edge_attr")  # in the order of their columns
_MISNAMED = {"weight", "weights", "edge_weights", "edge_attrs", "edge_feat", "edge_features"}
_OF_SAMPLES = {"e_id", "input_id", "batch_size", "num_sampled_nodes"}


class TensorSlot(NamedTuple):
    """A tensor's place."""

    owner: Owner
    name: str


class Example:
    """A `Data`, a `HeteroData`, or the arguments of a call, whose parameters have these `names`.

    The tensors that `omit` names are left out. Its `edge_time` is read only if it `has_times`.
    """

    def __init__(
        self,
        example: object,
        names: Sequence[str] = (),
        omit: Collection[str] = (),
        has_times: bool = False,
    ) -> None:
        if not isinstance(example, Data | HeteroData | tuple | list):
            raise InvalidInput(
                "the example must be a Data, a HeteroData, or a tuple of the arguments of one call "
                f"of the model, not {type(example).__name__}"
            )
        self._has_times = has_times
        self._times: dict[Owner, Tensor] = {}  # even if the model is not given them
        self.is_call = isinstance(example, tuple | list)
        self._arguments = list(example) if self.is_call else [example]
        self.tensors: dict[TensorSlot, Tensor] = {}
        self.matrices: dict[Owner, torch.layout] = {}  # the edges that are given as an adj_t
        self._places: dict[TensorSlot, int] = {}  # among the arguments
        self.data = next((x for x in self._arguments if isinstance(x, Data | HeteroData)), None)
        self._omitted: set[TensorSlot] = set()
        self._find_tensors([*names, *[""] * len(self._arguments)], omit)
        self.edge_types = [slot.owner for slot in self.tensors if slot.name == "edge_index"]
        self.edge_types.sort(key=str)  # types are numbered by name, so that all exports agree
        if not self.edge_types:
            raise InvalidInput("the example has no edges: give it an edge_index, of shape [2, n]")
        self.is_typed = self.edge_types != [None]
        self.counts = self._count_vertices()
        self._check()

    @property
    def is_sampled(self) -> bool:
        """Whether it is a loader's batch, whose edges are only those that lead to its seeds."""
        stores = [] if self.data is None else self.data.stores
        return any(_OF_SAMPLES.intersection(store.keys()) for store in stores)

    def ends_of(self, edge_type: Owner) -> tuple[Owner, Owner]:
        return (edge_type[0], edge_type[2]) if self.is_typed else (None, None)

    def has_size(self, type: Owner) -> bool:
        """Whether anything but its edges says how many vertices a type has."""
        return self._stated_count(type) is not None

    def features(self, type: Owner) -> Tensor | None:
        x = self.tensors.get(TensorSlot(type, "x"))
        return x if x is not None and x.is_floating_point() else None

    def attribute_widths(self, edge_type: Owner) -> dict[str, int]:
        tensors = {name: self.tensors.get(TensorSlot(edge_type, name)) for name in ATTRIBUTES}
        return {name: x.shape[1:].numel() for name, x in tensors.items() if x is not None}

    def edges(self, edge_type: Owner) -> tuple[Int64s, Float64s]:
        """[n, 3], whose kinds are a plain graph's edge_type or else 0, and their attributes."""
        ends = self.tensors[TensorSlot(edge_type, "edge_index")].numpy().T
        kinds = self.tensors.get(TensorSlot(None, "edge_type"), torch.zeros(len(ends)))
        columns = [
            self.tensors[TensorSlot(edge_type, name)].reshape(len(ends), width).float().numpy()
            for name, width in self.attribute_widths(edge_type).items()
        ]
        edges = np.column_stack([ends, kinds.long().numpy()])
        return edges, np.hstack([np.zeros((len(ends), 0)), *columns]) + 0.0  # -0.0 is 0.0

    def times(self, edge_type: Owner) -> Int64s | None:
        """Those of its `edges`, in milliseconds. An adj_t does not say which entry has which."""
        if edge_type not in self._times or edge_type in self.matrices:
            return None
        count = self.tensors[TensorSlot(edge_type, "edge_index")].shape[1]
        return milliseconds(self._times[edge_type], count)

    def has_negative_weights(self, edge_type: Owner, name: str) -> bool:
        """In the first column of these attributes."""
        attributes = self.tensors[TensorSlot(edge_type, name)]
        return bool((attributes.reshape(-1, attributes.shape[1:].numel())[:, 0] < 0).any())

    def with_a_heavier_loop_than_the_last(self, edge_type: Owner) -> Int64s:
        """The vertices that have one, by the first attribute."""
        edges, attributes = self.edges(edge_type)
        loops = np.flatnonzero(edges[:, 0] == edges[:, 1])[::-1]
        vertices, weights = edges[loops, 0], attributes[loops, 0]
        _, lasts, owners = np.unique(vertices, return_index=True, return_inverse=True)
        return np.unique(vertices[weights > weights[lasts][owners]])

    def arguments(
        self, tensors: Mapping[TensorSlot, Tensor], counts: Mapping[Owner, int]
    ) -> list[Any]:
        """The same arguments with other tensors. An adj_t is whatever its edge_index is."""
        arguments = [
            copy.copy(x) if isinstance(x, Data | HeteroData | dict) else x for x in self._arguments
        ]
        for slot, place in self._places.items():
            holder, tensor = arguments[place], None if slot in self._omitted else tensors[slot]
            if isinstance(holder, Data | HeteroData):
                is_matrix = slot.name == "edge_index" and slot.owner in self.matrices
                _store(holder, slot.owner)["adj_t" if is_matrix else slot.name] = tensor
            elif isinstance(holder, dict) and tensor is not None:
                holder[slot.owner] = tensor
            else:
                arguments[place] = tensor
        for holder in (x for x in arguments if isinstance(x, Data | HeteroData)):
            for type, count in counts.items():
                (store := _store(holder, type)).num_nodes = count
                if "batch_size" in store:  # every vertex is a seed
                    store.batch_size = count
        return arguments

    def _find_tensors(self, names: Sequence[str], omit: Collection[str]) -> None:
        found = [
            (place, owner, name, _plain(tensor))
            for place, argument in enumerate(self._arguments)
            for owner, name, tensor in _tensors_of(argument)
        ]
        is_typed = any(isinstance(owner, tuple) for _, owner, _, _ in found)
        for place, owner, name, tensor in found:
            if not name and self.data is None and is_typed == (owner is not None):
                name = self._name_by_shape(owner, tensor, names[place])
            slot = TensorSlot(owner, name or f"argument {names[place] or place}")
            if name == "adj_t" and TensorSlot(owner, "edge_index") not in self.tensors:
                self._add_matrix(owner, tensor, is_weighted="edge_weight" not in omit)
                self._places[TensorSlot(owner, "edge_index")] = place
                continue
            self._places[slot] = place
            if slot.name == EDGE_TIME and self._has_times:
                self._times[owner] = tensor
            if slot.name != "edge_index" and {slot.name, names[place]} & {*omit}:
                self._omitted.add(slot)
            else:
                is_served = slot.name in ("x", *ATTRIBUTES)  # any other may be far too large
                self.tensors[slot] = tensor.to_dense() if is_served else tensor

    def _name_by_shape(self, owner: Owner, tensor: Tensor, parameter: str) -> str:
        index, name = self.tensors.get(TensorSlot(owner, "edge_index")), ""
        may_be_edges = index is None and not isinstance(owner, str) and tensor.dim() == 2
        if "label" in parameter or parameter == "batch" or not tensor.dim():
            return ""
        if parameter == EDGE_TIME and self._has_times:
            name = EDGE_TIME
        elif may_be_edges and tensor.layout != torch.strided and parameter != "x":
            name = "adj_t"
        elif may_be_edges and len(tensor) == 2 and not tensor.is_floating_point():
            name = "edge_index"
        elif index is not None and len(tensor) == index.shape[1] and parameter != "x":
            name = ATTRIBUTES[tensor.dim() > 1] if tensor.is_floating_point() else "edge_type"
            name = parameter if parameter in ATTRIBUTES else name
        elif not isinstance(owner, tuple) and (index is None or tensor.is_floating_point()):
            name = "x"
        return "" if TensorSlot(owner, name) in self._places else name

    def _add_matrix(self, owner: Owner, matrix: Tensor, is_weighted: bool) -> None:
        self.matrices[owner] = matrix.layout
        entries = matrix.to_sparse(layout=torch.sparse_coo).transpose(0, 1).coalesce()
        self.tensors[TensorSlot(owner, "edge_index")] = entries.indices()
        if is_weighted and (entries.values() != 1).any():
            self.tensors[TensorSlot(owner, "edge_weight")] = entries.values()

    def _stated_count(self, type: Owner) -> int | None:
        store = {} if self.data is None else _store(self.data, type, may_add=False)
        sized = (self.tensors.get(TensorSlot(type, name)) for name in ("x", "node_id", "n_id"))
        first = next((len(tensor) for tensor in sized if tensor is not None), None)
        return store.get("num_nodes") if first is None else first

    def _count_vertices(self) -> dict[Owner, int]:
        counts = {slot.owner: 0 for slot in self.tensors if isinstance(slot.owner, str)}
        if isinstance(self.data, HeteroData):
            counts = dict.fromkeys(self.data.node_types, 0)
        for edge_type in self.edge_types:
            index = self.tensors[TensorSlot(edge_type, "edge_index")]
            if (
                index.dim() != 2
                or len(index) != 2
                or index.is_floating_point()
                or (index < 0).any()
            ):
                raise InvalidInput("the example's edge_index must be [2, n] numbers of vertices")
            for type, ends in zip(self.ends_of(edge_type), index, strict=True):
                counts[type] = max(counts.get(type, 0), int(ends.max()) + 1 if len(ends) else 0)
        for type, least in counts.items():
            stated = self._stated_count(type)
            if stated is not None and stated < least:
                raise InvalidInput(
                    f"the example has {stated} vertices, but edges of vertex {least - 1}"
                )
            counts[type] = least if stated is None else int(stated)
        return dict(sorted(counts.items()))

    def _check(self) -> None:
        if self.is_typed and not all(isinstance(x, tuple) and len(x) == 3 for x in self.edge_types):
            raise InvalidInput("the example's types of edge must be triples (src, name, dst)")
        for (owner, name), tensor in self.tensors.items():
            index = self.tensors.get(TensorSlot(owner, "edge_index"))
            is_of_edges = index is not None and name in (*ATTRIBUTES, "edge_type")
            if is_of_edges and index is not None and tensor.shape[:1] != index.shape[1:]:
                raise InvalidInput(f"the example's {name} must have a row for each edge")
            if index is not None and name in _MISNAMED and tensor.shape[:1] == index.shape[1:]:
                raise InvalidInput(
                    f"the example's {name} would not be served. Call it edge_weight or edge_attr, "
                    f"or if the model is meant to ignore it, pass omit=[{name!r}]"
                )
            if name in ("x", *ATTRIBUTES) and not tensor.isfinite().all():
                raise InvalidInput(f"the example's {name} must be finite: fill in what is missing")


def tensors_in(example: object) -> list[Tensor]:
    arguments = example if isinstance(example, tuple | list) else [example]
    return [tensor for argument in arguments for _, _, tensor in _tensors_of(argument)]


def _store(data: Data | HeteroData, owner: Owner, may_add: bool = True) -> Any:
    if isinstance(data, Data):
        return data._store
    if owner is None:
        return data._global_store
    return data[owner] if may_add or owner in data.node_types else {}


def _tensors_of(argument: object) -> Iterator[tuple[Owner, str, Tensor]]:
    """Each with its owner, and with its name if it has one."""
    found: list[tuple[Owner, str, object]] = [(None, "", argument)]
    if isinstance(argument, Data | HeteroData):
        found = [
            (getattr(s, "_key", None), name, x) for s in argument.stores for name, x in s.items()
        ]
    elif isinstance(argument, dict):
        found = [(owner, "", each) for owner, each in argument.items()]
    for owner, name, each in found:
        if type(each).__name__ == "SparseTensor":
            raise InvalidInput(
                "torch_sparse's matrices are not read: give the example an edge_index"
            )
        if isinstance(each, np.ndarray) and name in ("x", "edge_index", "edge_type", *ATTRIBUTES):
            raise InvalidInput(
                f"the example's {name} is a NumPy array; make it a tensor, with torch.as_tensor"
            )
        if isinstance(each, Tensor):
            yield owner, name, each


def _plain(tensor: Tensor) -> Tensor:
    """On the CPU, and not one of PyG's subclasses."""
    plain: Tensor = tensor.as_tensor() if hasattr(tensor, "as_tensor") else tensor
    return plain.detach().cpu()
