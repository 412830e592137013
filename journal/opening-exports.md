# Opening somebody else's export

## The problem

Labs share exports. One holds a `State` as a pickle, which can call anything. A sound `State` may hold any package's objects, and earlier exports must still load.

## Options

These were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Forbid dangerous names | NumPy and pandas alone have many ways to evaluate text or load another pickle |
| Allow the classes of any package that the script imports | SymPy's constructors evaluate strings, and some destructors delete files |
| Allow only listed types | A job with any other object could not resume its own export, as the Slurm script has it do |
| Trust files that the user owns | A download belongs to whoever downloaded it |
| Sign with the cluster's key | An export outlives its cluster |
| Sign with the account's key, and allow only listed types otherwise | Chosen |

## The design

A driver appends an HMAC to each restart point. Pickle ignores what follows its end, so the format is unchanged. An account with no writable home signs nothing.
Points that a job made on its cluster are not checked, since a cluster does not isolate its users.

For any other export, each name passes a gate. Checking only the calls would not do, since `map` or a `defaultdict` will call whatever a pickle can get hold of. So all that it can get must be harmless:

- A listed type, found without importing any module that the pickle chooses.
- What the user's own modules define, if they are already imported, and what the script's first `State` is made of.
- `getattr`, by which methods are saved, gives only the user's methods and those of containers and generators. Inner pickles pass the same gate.
- Stencil's own references could also reach any attribute, as could the paths in exports of 2c8e4fa. They now lead only to data.
- A point holds files. Those could replace the script or a shell's profile, so their names are checked too.

## What remains

A forged state can call the script's own functions with its own values. It can also give NumPy an array of objects with forged pointers, which no list of names prevents.
Only a format of our own would end that, and it could not hold other packages' objects.
To forbid calls of the script's functions during the load would not do either: a sound `State` may hold a `partial`, a `defaultdict` or an iterator that calls one later. To refuse every unsigned `State` would end it, but earlier releases signed none, and their exports must resume.
