# Quiet holders have no rows
