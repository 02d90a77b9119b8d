# One slow disk
