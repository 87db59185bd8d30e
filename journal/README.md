# The journal

Begin with a subsystem's *lessons*, which lead to its entries.
A *decision* records a problem, the options with their measurements, the choice, and what failed. A *bug* records how a fault showed, its cause,
its fix, its test and what the fix cost. Those that are still open are the [known issues](../docs/known-issues.md).

Entries are not rewritten when the code moves on, so their figures belong to the commits that they name, and older ones use
[earlier words](../docs/reference/glossary.md). In the lists, **Gone** marks an entry about a design that no longer exists, and **partly gone** one that describes some.
[The architecture](../docs/internals/architecture.md) is current.

| Subsystem | | | |
|---|---|---|---|
| Balance | [lessons](lessons/balance.md) | [decisions](decisions/balance/README.md) | [bugs](bugs/balance/README.md) |
| The step | [lessons](lessons/step.md) | [decisions](decisions/step/README.md) | [bugs](bugs/step/README.md) |
| Arithmetic | [lessons](lessons/arithmetic.md) | [decisions](decisions/arithmetic/README.md) | [bugs](bugs/arithmetic/README.md) |
| Models, imports and exports | [lessons](lessons/models.md) | [decisions](decisions/models/README.md) | [bugs](bugs/models/README.md) |
| Users' PyTorch models | [lessons](lessons/pytorch.md) | [decisions](decisions/pytorch/README.md) | [bugs](bugs/pytorch/README.md) |
| Data | [lessons](lessons/data.md) | [decisions](decisions/data/README.md) | [bugs](bugs/data/README.md) |
| Saving, repair and forks | [lessons](lessons/saving.md) | [decisions](decisions/saving/README.md) | [bugs](bugs/saving/README.md) |
| The archive | [lessons](lessons/archive.md) | [decisions](decisions/archive/README.md) | [bugs](bugs/archive/README.md) |
| The metadata store and the register | [lessons](lessons/store.md) | [decisions](decisions/store/README.md) | [bugs](bugs/store/README.md) |
| Health, scheduling and leadership | [lessons](lessons/scheduling.md) | [decisions](decisions/scheduling/README.md) | [bugs](bugs/scheduling/README.md) |
| The launcher and etcd | [lessons](lessons/launcher.md) | [decisions](decisions/launcher/README.md) | [bugs](bugs/launcher/README.md) |
| The API, its clients and security | [lessons](lessons/api.md) | [decisions](decisions/api/README.md) | [bugs](bugs/api/README.md) |
| Upgrades | [lessons](lessons/upgrades.md) | [decisions](decisions/upgrades/README.md) | [bugs](bugs/upgrades/README.md) |
| Testing and the shape of the code | [lessons](lessons/project.md) | [decisions](decisions/project/README.md) | [bugs](bugs/project/README.md) |
