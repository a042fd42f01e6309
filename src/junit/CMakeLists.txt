find_package(pugixml REQUIRED)
kestrel_folder(junit kestrel_vehicle pugixml::pugixml)
