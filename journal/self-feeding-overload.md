# An overload that feeds itself

The rule is that a cluster which carried a load before a pause carries it again afterwards, unaided.
