# The order of a whole layer's tasks

## The question for machines

An event model says that another order of tasks gains 6 to 12%. Its hosts are single servers, so it cannot say what sharing more loops among eight threads costs, and the rig has too few cores for a line of such hosts.
Seven layers on 32 machines, with each order in turn, answer both.
