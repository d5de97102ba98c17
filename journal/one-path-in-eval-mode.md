# Exporting only code that has one path in eval mode

## The problem

Export translates the call that it watches. At `7adf3aaf` the model's Python could take other paths on other calls, and export went looking for them: it flipped each
comparison of a size, made caught calls fail, forced draws low and high, and gave a `split` up to 2,048 pieces. Each round of testing found a model that the samplers missed,
and each fix added one. Three bugs stayed open with a proof that no trial could close them. Of 15 unsound models written to show that, 12 were accepted,
among them one that counts its calls, which no document mentioned.

## Options

The first four rows were measured with a prototype of 94 lines, before this work. They compare translations, and do not run the engine.

| | unsound models accepted, of 15 | the 45 baselines |
|---|---|---|
| sampling the other paths | 12 | 45 |
| `torch.export` | 10 | 33 |
| `torch.export`, strict | 4 | 32 |
| a prototype of an allow-list | 0 | 45, with the same bytes |
| **the gate, as built** | **0** | **45, with the same bytes** |

`torch.export` fails on R-GCN, HGT and a sparse `adj_t`. Without `strict` it bakes in Python's draws and the clock. With it, it fails on `to_hetero`, and passed a counter.

Three ways to watch were considered, and only the last was built:

- **Reading the source.** A notebook or `exec` may have none, and it cannot tell what `if self.training` leaves out.
- **`sys.setprofile`,** which reports calls of C functions. It misses `partial(time.time)`, Cython's functions and `next(counter)`.
- **`sys.settrace`, by instruction.** Lines are too coarse: `if self.training and random.random() < p` is ordinary.

## The design

A second call can differ from the first in five ways. `pyg/tracing/gate.py` stops at the first instruction that lets one in.

| what differs | how it is kept out |
|---|---|
| chance | A dispatch mode refuses any operation that torch tags as random. Other generators are not on the allow-list. |
| the world | Each value that the code loads, and each Python function that it calls, must be its own or on the list in `allowed.py`. |
| an error that is caught | No computation with tensors or sizes may run under a handler that can reach a `return`. |
| what an earlier call left | Whatever a call reads must be unchanged at its end, if the next call reads it too (`state.py`). |
| the graph | A size is a `Count`, which cannot be compared, printed or read. The graph's numbers do not leave torch. |

Two questions with two answers remain: whether the model is on a GPU, and which dtype it has. Each is traced both ways, under the gate, and must give the same program.

Python does not show its stack to a tracer. So the gate remembers what the last instruction loaded, which resolves `self.config.depth`. Where it cannot know whose attribute is loaded,
as in `self.parts[0].generator`, it looks that name up on every object that the code has had within reach. `getattr`, `hasattr` and `vars` have stand-ins.

## Where the prototype was too strict

A false refusal of an ordinary model is a bug too. These rules of the prototype were changed for that reason:

| its rule | what that would refuse | now |
|---|---|---|
| no instruction in a `try` | Lightning's `hparams`, whose `__getattr__` has one; `try: import`; `finally` | only computation, and only under a handler that can go on |
| no attribute that is read and then written | `self.h = f(self.h)` after `self.h = ...`; a dataclass made for one call | by values, across two calls |
| all that is in a container must be allowed | a dict of settings that also holds a path, a date or a generator for training | an object is judged when it is used |
| no NumPy | `/ np.sqrt(width)` | ufuncs, scalars and arrays are allowed |

Running real packages and real code found two more. OmegaConf fills caches and uses a thread-local when it is read, so its methods for reading are on the list.
And of 51 of PyG's classes, pasted into a module of the user's so that they are watched, one had exported and no longer did: `GATConv.edge_update` asks `index.numel() == 0`.
That question is now free inside `message` and `edge_update`, which without edges have no rows to get wrong. The 51 now have the same verdicts and bytes as before.

## What went wrong on the way

- Python generates a namedtuple's `__new__` with globals of its own. It was taken for the model's code, so the gate watched the tracer's own tuples, and refused a model for changing one.
- PyG writes `propagate` with Jinja, when a convolution is first made, even inside `forward`. What Jinja and SymPy call is now not watched.
- Python 3.12 puts a handler around `yield from`, which looked like a `try`.
- We attacked the first gate with about a hundred more models, and 33 were served. The honest ones among them are closed: state in a bound method, a `Data`, a tensor's attribute or an unnamed weight;
  `tensor_split` by a size; `torch.sym_max`; `device_count`; and `is_undirected`, which `7adf3aaf` let through as well because its name begins with `is_`.

## What it costs

- **Users lose** chunked heads, `assert len(x) > k`, printed sizes, most of NumPy, noise that is scaled by 0, seeded projections, and negative sampling in `forward`. Of the cases in the old
  `test_decisions.py`, `test_chance.py` and `test_cuts.py`, 88 tests that exported now fail. None that had to be refused is served. The remedy is `if self.training`, or `method=`.
- **Time.** Translating the 45 baselines twice took 31 s before and 45 s after, in single runs on a busy machine. Python runs the tracer's own code more slowly while a trace function is set.
- **Source.** `pyg/` went from 8,493 lines to about 7,450. Ten files of samplers and stand-ins are gone.

## What it does not do

Torch and PyG are trusted, and it is no sandbox. These are still served, and each takes intent or a model that is broken already:

- the clock by way of `object.__getattribute__` or a log record;
- an address or state that is read from an object's `repr`, or a layout from `y.contiguous() is y`. [Plainer routes](bugs/known_k05_path_is_frozen_at_export.md) have been closed.

The rounding of rows is not served, and is compared only on the example. So a cap that is made by magnifying it, as `(h + 1e-10 - h) * 1e10` does, is served as `model.double()` computes it.
That is what is promised, but at a hub of 200,000 such a model gave 10,000 in float32, and 20,000 both in float64 and as served.

## Serving what the call returns

Three models were served as something else, all because export guessed at what was meant.

| it guessed | now |
|---|---|
| any result with picked rows in it is a decoder's | Only scores of pairs, or the rows as they are. A pair needs two different lookups, and a mean over picked rows is no vertex. Any other result from picked rows is refused. |
| a `GAE` is served by `encode` | It is called. One that overrides only `encode` must choose with `method=`. |
| `**kwargs` wants nothing | It is given what the example has. A keyword that the call rejects is left out, and the model is tried again. |

The first form of that retry left out `group` and `group_dict` together when either was rejected, and served a typed model without the one that it used. A test caught it.

## A second author's trial

Someone who had not written the gate then wrote about 350 small models, sound and unsound, and gave each to `7adf3aaf` and to the gate. Most that were served were also compared with the model
on graphs of 3 to 6,000 vertices. They also built 219 pairs of a model class and an example from PyG's and OGB's examples and benchmarks: 87 exported before, and the same 87 do now, with the same rows.

| what was wrong | options | chosen |
|---|---|---|
| `head(h[:1000]), h[1000:]` was served as `head(h)`. In a trial the first slice is every row, and the second is none. | Trials as large as the longest slice, or treating a slice that may cut as a pick. | The second. A trial of a million vertices costs too much. |
| Any two lookups that were combined passed for scores, so `h[:-1] + h[-1]` and attention of users over items were served as `h`. So did one lookup written in two ways. | Allow only one number for each pair, or say what a pair is. | The second, since a classifier of edges gives several. The same function is run on the rows' numbers, so a lookup is known by what it takes. |
| `h[order]` was served as `h`. | | A result with a row for each vertex must equal the rows that it was picked from. |
| A model that feeds its optional `y` to its first layer was served without it. | Give it labels, refuse if it gives other rows with them, or refuse if its rows change when they do. | The third. The first returns a loss from many models, and the second refused one that returns probabilities without labels and logits with them. |
| The call with an `adj_t` was free to branch on sizes and numbers. | | Its tensors are marked as the graph's, and their lengths are told by value. |
| Torch does not count changes by `_foreach_lerp_`, through NumPy, or to a batch norm's statistics. | | A digest of the numbers, as well as the count. The count alone misses these, and the digest alone misses a running maximum that a trial does not raise. |
| `os.environ.get` is a method of `Mapping`, which is allowed. | | What `collections` calls is judged as if the model had called it. |

The digest first crashed the process on PyG's reversible layers, which free their input's memory and keep its shape. The examples found that, and no model that was written for the purpose did.
The first rule for pairs refused the usual recommender, which splits its rows into users and items and only then looks them up. A lookup in rows that were picked now names pairs too.

Sound models that the gate had begun to refuse export again: hooks that append to a dict of lists, `x.new(len(x), 4)`, `gc.collect()`, `torch.distributed.is_initialized()`, and code that needs a real GPU once it is told that it has one.
These stay refused, by the rules above: clamping weights in `forward`, a cache or a flag that is first filled during export, `np.prod`, an f-string of a shape in a log, and a context manager of the model's own class.

We looked for code that the gate has made dead, by the lines that `tests/pyg` runs, and found one handler of four lines. The other lines that no test runs translate rarer models, or word a refusal.
`sizes.py` and `scaling.py` stay: the gate stops Python from reading a size, but a tensor whose length hides one, such as `ones(len(x) // 1000 + 1)`, must still be followed.

## Four kinds that the second author left

21 small models of these kinds were all accepted, and are now refused (`tests/pyg/test_large_graphs.py`).

| what was served | options | chosen |
|---|---|---|
| A branch on `EdgeIndex(e).get_num_rows()`. | Forbid its methods that give sizes, or the class. | The class, and `Index`. Its `size(1)` leaks too, and a convolution that was given one made in `forward` was refused already. The example may still hold one. |
| A branch on a size behind `element_size()`, `itemsize`, `nbytes`, `type()`, `result_type` or `isinstance(x, torch.FloatTensor)`. | Forbid the questions, or answer them both ways, as `dtype` is. | Both ways, since `x.type(y.type())` is ordinary. The call with an `adj_t` now gets each answer too. |
| The same behind `x.dtype == torch.float16`. A model of 16 bits is told of float32. | Tell it the truth, or watch one more call. | One more call, whose result is not used. With the truth, `h.to(x.dtype)` would round and be refused. |
| Code for an `adj_t` that clamps a degree at 1,000, where the code for an `edge_index` does not. | Refuse all code that only one call reaches; match its functions by name and constants; or match them by their inputs too. | The second, though it misses `(d / 1000).clamp(min=1)` against `(d / 2000).clamp(min=1)`. The first refuses every `message_and_aggregate`. The third was built and caught that, but refused 5 of 12 sound models, such as a copy of GCN before a `relu`: their two calls need not have the same numbers on the way. |
| `h[:1000] + h[-1000:]`, which is `2 * h` in every trial. | Refuse every long slice from the end, or only its use with rows that are counted otherwise. | The second, so that `h[:users], h[-items:]` is judged as before. |

That rule for an `adj_t`, and the call with 16 bits, were [replaced](#one-path-in-every-form). The rule refused some sound code: a `message_and_aggregate` that makes its own mean with `clamp(min=1)`, beside PyG's `aggr="mean"`. The remedy is an example with an `edge_index`.
It trusts PyG's functions, and a list of those that do not bend. That list has `eq`, `where` and casts to integers, which GCN's usual code needs, so `degree == 1000` on one path is not seen.

## One path in every form

[Two kinds of model](bugs/export_misses_what_no_trial_reaches.md) were still served wrongly, for one reason: the user's call, in float32 or with an `adj_t`, ran code that the translated call did not.

| option | verdict |
|---|---|
| Match more functions, and answer more questions both ways. | Not built. Each earlier round of that left a variant. |
| Watch a call in float32 under the gate's rules only. | Not built. It stops a size branch, but not `h.clamp(max=1e9)` behind the same test. |
| Refuse all code that only one call runs. | It would refuse the `message_and_aggregate` that PyG teaches, which only calls `spmm`. |
| Translate `message_and_aggregate` itself. | Not built. It needs a `propagate` of our own. |
| **Require the same path, but let those two methods only multiply.** | Chosen (`tracing/paths.py`). |

A path is each instruction of the model's own code, the plain numbers that it gives torch, and what it learns from torch. The call with an `adj_t` must have the traced call's path.
So must a call of a copy in the real dtype, in which nothing is widened. It may match any of the traced settings, since those all give one program.
`bends.py`, with its list of about 100 functions, and the call with 16 bits are gone. We expected the source to shrink, and it grew by about 110 lines.

What went wrong on the way:

- A helper with an `lru_cache` runs only in the first call, so an ordinary model had two paths. A path that differs is now compared with a second trace.
- A layer that inherits PyG's `message` makes no move for it, so its `message_and_aggregate` had nothing to match.
- The first paths had no answers. So `[h, h.clamp(max=1e9)][is_sparse(e)]` was accepted. So was a factor of `1 + (torch.ones(()) + 1e-10 == 1)`, with rows that were off by 2.2 on the example itself.
  By reading, the last check took that for the model's own rounding, since its noise flips the comparison too. A test of that check failed on this model and was given another. The model now has its own test.

Sound code that is now refused: any code that asks whether it has an `adj_t`, even in an `assert`; a float32 weight's `.numpy()`; and a branch that only a model of 16 bits takes.
Each export makes one more copy of the model, and calls it once, or twice if it asks for its device. That time was not measured.

## One program in every form

That left two kinds, known only by reading. A second author wrote 11 cases of them, and all 11 were accepted.

| what was accepted | option | verdict |
|---|---|---|
| A `message_and_aggregate` that sends `x[1]` where `message` sends `x[0]`, and the two differ only beyond a cap. | Compare which tensors the two methods use. | Not built. It is one more detector. |
| | **No exception for those two methods.** | Chosen. It only deletes code. The docs of `7adf3aaf` accept an `adj_t`, and one's own `MessagePassing`, but never name that method. The same model exports with an `edge_index`. |
| A cap that is chosen by rounding alone, as by `(one + 1e-10 - one) * 1e10`. | Put every constant tensor into the path. | Not built. It would compare what cancels in a regulariser on the side, and miss what PyG computes. |
| | **Trace the call in the real dtype too, and require the same program.** | Chosen. It sees just the constants that are served, whoever computed them. That call was made already, and now always has an `edge_index`. |

Two constants are alike if they are apart by 1e-5 of their size, or of the largest number in their array, up to 8. Without that bound, a cap of 1e30 in one column would excuse any cap in the next.
With 16 bits the share is 16 last places, which is 1.6% for float16 and 12.5% for bfloat16.

The first comparison refused HGT in bfloat16. A program lists equal constants once, so rounding can change its length. Constants are now compared where they are used.

Sound code that is now refused: the `message_and_aggregate` that PyG teaches, if the example has an `adj_t`; and a constant that lets the program be simplified in only one dtype, as a factor of `softmax(w).sum()` does when it is exactly 1.

The 45 baselines have the same bytes in float32, and so have those that were translated in float16 and bfloat16. Of 12 sound models that compute constants, such as by `orthogonal`, `spectral_norm` or a product of weights, 10 have the same bytes.
The other two are now refused: that factor, and weights of `new_full(..., 0.3)` beside loops of 0.3. The source is 9 lines shorter.
