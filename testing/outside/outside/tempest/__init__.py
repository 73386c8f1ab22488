"""A tempest: every feature at once, on machines that each have a disk which a power cut really harms."""
